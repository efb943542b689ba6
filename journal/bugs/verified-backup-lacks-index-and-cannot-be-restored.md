# A backup without an early span's key index was "verified", and could not be restored

**Found by** an independent model tester of the tools.

**How it showed.** An archive with a gap was backed up to a disk that was 4% short. `backup` and `verify` exited 0, and `restore` said that the history was damaged.

**Cause.** `backup` ignored the failure to build the index. `restore` refused any fault of the history, though it copies no index. `verify` never read such an index.

**Fix.** `backup` and `restore` fail if their copy has any fault. Of its source, `restore` refuses only damage that would cost blocks, so such backups can now be restored. `verify` reads a backup's span indexes.

**Tests.** `a_copy_with_no_room_to_join_its_history_to_its_state_or_to_index_it_is_refused` and `backup::a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out`.

**Cost.** None.
