# A backup that was begun without the archive could not be resumed with it

**Found by** an independent model tester.

**How it showed.** The same command was refused for ever, with the advice to run it again.

**Cause.** The marker named the donor's kind, and each run chooses its donor anew.

**Fix.** An archive may resume one that was begun without a history. A first fix let any server resume any, which `cut_short::a_backup` refused: a backup of an archive must not end without its history.

**Cost.** None.

**Test.** `cli::inventories::a_backup_that_was_begun_without_the_archive_is_resumed_with_it`.
