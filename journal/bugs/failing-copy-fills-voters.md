# A joiner that could not finish its copy made the voters fill their disks

**Found by** an independent model tester of the replication.

**How it showed.** A follower's disk was too small for the state. The voters kept their logs for it until every commit was refused with `storage`, for as long as it ran.

**Cause.** A hold for a copy took no account of room, and each failed try renewed it. A donor also kept each layer that it folded for the copy, as a deleted file, up to the budget for pins.

**Fix.** The log and the layers that are kept for peers each get at most half of the room that there would be without them, and none on a nearly full disk. After a try that its own disk refused, a joiner asks for a hold only once the next has lasted 5 s.

**Test.** `replica::room::the_log_that_is_kept_for_a_copy_that_…` with a joiner whose disk is full and with one whose disk hangs, and `the_layers_that_are_kept_for_a_copy_that_fails_give_way_to_blocks`.

**Cost.** Beside voters with little room, a slow copy may have to start again.

**A wrong guess.** The log was taken for the only cause. With it bounded, the tester's script failed as before, with logs of 2 MB.
