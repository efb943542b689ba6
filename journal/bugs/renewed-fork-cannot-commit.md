# A fork that was resumed under a renewed certificate could not commit

Found by an independent model tester of access and limits. [reader-certificate-commits](reader-certificate-commits.md) has the cause, the fix and the test.
