# A restarted `backup --follow` called a dead backup current

**Found by** an independent model tester, beside [a related bug](dead-backup-is-called-current.md), whose file has more.

**How it showed.** The first run rightly failed over a lost file. The second exited 0, and the backup could not be restored.

**Cause.** The list of files was only in memory.

**Fix.** The first run saves the list of the copy's files.

**Test.** `a_backup_that_has_lost_files_is_not_called_current`.

**Cost.** One more file in a followed backup.
