# An import under a kept authority dropped the revocations

**Found by** an independent model tester, from reading. Rank 1.

**How it showed.** Export a backup, run `init --keep-authority`, import the leaves and `found`. The cluster takes the old clients, and has none of the revocations that only the backup had.

**Cause.** `found` demanded a restore only of an empty directory. Leaves carry no revocations.

**Fix.** It also refuses a store that was never a cluster's, and says how to list the names instead.

**What cannot be known.** Release 0.3.0 kept revocations only in configs. `init` takes those of the old directory. One that was only on a lost host [has left no trace](late-revocation-is-not-restored.md).

**Cost.** One more step for whoever means to do this.

**Test.** `cli::kept_authorities::an_import_does_not_pass_for_the_data_that_has_the_revocations`.
