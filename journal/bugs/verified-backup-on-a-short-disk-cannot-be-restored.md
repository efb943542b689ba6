# A backup said "verified", and could not be restored

**Found by** an independent model tester of the operator's tools.

**How it showed.** An archive had a gap and no room for a second base. Its backup, to a disk as short, exited 0. `verify` and every `restore` then failed.

**Cause.** Opening a store for writing goes on when there is no room to begin a span, as a server must. `backup` took that opening for proof that the history was joined to the state. Opening for reading did not go on.

**Fix.** `ArchiveSummary::reaches_state` tells, and the check of a copy, which `backup` and `restore` share, requires it. Opening for reading goes on too, so such a backup still restores to a server that is no archive.

**Test.** `stopped::a_copy_with_no_room_to_join_its_history_to_its_state_or_to_index_it_is_refused`, and the end of `backup::a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out`.

**Cost.** Such a backup needs room for one more base. The same command resumes it.
