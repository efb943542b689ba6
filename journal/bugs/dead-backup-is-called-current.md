# `backup --follow` called a backup current that had lost its files

**Found by** an independent model tester. Rank 1.

**How it showed.** A clean-up deleted the backup's files but no directory. In another case its share lost its extents before a restart. The lag stayed near zero, and the command ended with "has all that was acknowledged". Neither backup could be restored.

**Cause.** It watched only the identity of the log's directory, and its start checked only the store and the log's last segment.

**Fix.** No file of a complete backup goes or shrinks. The command lists them about once a second and at its end, and fails if one has. At its start it checks its share's extents, and reads the whole log beside its other work.

**Its sibling.** The list was only in memory, so a service that started the command again called the backup current once more, as an independent model tester found (`restarted-follow-forgets-loss`). The first run now saves the list of the copy's files.
The watch also took a stranger's file that came and went for a loss (`stranger-ends-followed-backup`). Only the log's files now join the list later, as `a_strangers_file_may_come_and_go_in_a_followed_backup` shows.

**Later.** It did not notice wrong bytes, the loss of another writer's share, or every file that went before the backup was first followed. [Now it does](followed-backup-without-a-share-is-current.md).

**Test.** `cli::followed_backup::a_backup_that_has_lost_files_is_not_called_current`.

**Cost.** At most a twentieth of a core, and the memory for the names, which is about 100 bytes for each archived block.
