# An archive with a full history stopped serving once it had copied the state

**Found by** an independent model tester, with the script `full-archive-stops-serving`. Rank 2.

**How it showed.** With a full history it served its blocks, also across restarts. Once the log had passed it and it had copied the state, either the store did not open, or every read by key said `storage`.

**Cause.** The old span was then behind the new store. So it needed key indexes of its own, and the append that the full disk had cut was to be written again. Both take room.

**Fix.** An index for which the history has no room is built beside the store's layers, and deleted as soon as it is open. An open leaves a cut append alone if there is no room, provided that the replaced store has left those layers.

**What failed.** The first fix kept the old store until the history had room. Its test passed, and the script then failed worse than before: a server that has not caught up since its start serves nobody, since it cannot know who is revoked.

The spare index then let a backup or a restore pass whose disk had no room for its own, though a write-protected copy cannot build it again. `a_copy_with_no_room_to_join_its_history_to_its_state_or_to_index_it_is_refused` failed for that in CI. A span now remembers such an index, and those commands refuse it as before.

**What stands.** If the layers' disk is full too, reads by key fail until one has room. Each start builds such an index again.

**Tests.** `replica::followers::an_archive_with_a_full_history_searches_its_old_blocks_after_a_copy_of_the_state`. The store's `outlived_stores::without_room_for_another_span_it_serves_what_it_has_and_goes_on_later` used to excuse reads by key, and no longer does. No test cuts an append.
