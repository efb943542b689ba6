# `issue renewal` deleted a key that was in the certificate's file

**Found by** an independent model tester of the operator's tools.

**How it showed.** A server whose `cert` and `key` name one file could not start after a renewal. A link was replaced by a file, and its target kept the old
certificate.

**Cause.** The whole file was replaced by the new certificate.

**Fix.** Only the first certificate's text is replaced, in the file that any link leads to.

**Test.** `forkwood/tests/cli/sparing.rs`: `a_renewal_changes_only_the_certificate_in_its_file_and_follows_a_link`.

**Cost.** None.
