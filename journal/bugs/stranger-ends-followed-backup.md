# A stranger's file ended a sound followed backup

**Found by** an independent model tester, beside [a related bug](dead-backup-is-called-current.md), whose file has more.

**How it showed.** A swap file came and went, and the command said that the backup could not be restored.

**Cause.** Our watch for lost files took in every name.

**Fix.** Only the log's files join the list later.

**Test.** `a_strangers_file_may_come_and_go_in_a_followed_backup`.

**Cost.** None.
