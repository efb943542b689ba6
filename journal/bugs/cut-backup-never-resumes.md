# A backup that was begun without the archive could not be resumed with it

**Found by** an independent model tester.

**How it showed.** The same command was refused for ever, with the advice to run it again.

**Cause.** The marker named the donor's kind, and each run chooses its donor anew.

**Fix.** It names only the cluster. A directory that has part of a history still needs an archive.

**Cost.** An unfinished backup of release 0.4.0 must be begun again.

**Test.** `cli::inventories::a_backup_that_was_begun_without_the_archive_is_resumed_with_it`.
