# A leader that was a moment late with a large block handed over

**Found by** `faults::large_blocks::the_leader_stays_while_the_largest_block_…`, whose term rose now and then. Once its servers logged, it failed in two of two runs at loads of 250 to 400.

**Cause.** [The further time for a large entry](large-block-taken-for-a-hang.md) lapsed after 68 s, which is just when a job that began with the entry starts to count as stuck. So a leader went from 4 s of being stuck to 68 s at once. Beside that the block's origin looked quick, and the election waited for seconds behind the layer's write.
We had no log of the reason. A profile showed that the election began about 68 s after the servers had started to apply the block.

**Fix.** An entry keeps its time for as long as it is applied, and gets it again for the sync of its layer. A hand-over now logs how long its leader was stuck, and whether it counts as slow.

**Test.** That test, and `pace::an_entry_keeps_its_time_while_it_is_applied_and_then_synced`.

**Cost.** A leader that truly hangs in such a block says so as early as before. It hands over once it is late by twice the time that its peers took.

**The test's second cause.** Of three runs with the fix, one failed because the leader's probe found its machine slow, so that it rightly handed over. The three servers share one process, and only the scheduler's luck set them apart.
2861234b had such servers never count as slow. An independent model tester judged that weaker, since the test would no longer show that a large block by itself makes no leader look slow. So it was taken back, and the test can still fail in this way at a load of several hundred.
