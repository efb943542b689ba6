# A holder exited because its donor was a restored archive

Found by an independent model tester of the spread base. It has the cause, the fix and the test of [copy-from-archive-cannot-read](copy-from-archive-cannot-read.md).
