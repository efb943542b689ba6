# `backup --follow` called a backup current that had lost a share, or had wrong bytes

**Found by** an independent model tester (`followed-backup-without-a-share-is-current`). Rank 1.

**How it showed.** The second share was deleted from beside the first, or one bit of the leaves was flipped. The command ended with "has all that was acknowledged", and said "is current" when it was started again. `restore` refused the backup.

**Cause.** It watched only the names and lengths of the first share's files.

**Fix.** It runs `verify`'s own check, on its share and on those that lay beside that when it was first followed: at its start, whenever a file of the copy has been written, and hourly. Until that has passed it neither says "is current" nor reports a lag. It says how many shares it cannot see, and at its end how old its last check is. See [the decision](../what-a-success-leaves-out.md).

**Tests.** `cli::followed_backup::nor_is_one_that_has_lost_a_share_beside_it`, and `nor_is_one_that_has_wrong_bytes_or_lost_a_file_before_it_was_followed`.
