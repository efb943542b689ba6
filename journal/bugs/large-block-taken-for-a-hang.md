# A large block on slow disks deposed the leader

**Found by** our own run of the suite on a busy machine with 15 ms added to each sync, where `faults::large_blocks` went from term 2 to term 5. The rule for [disks that hang](remove-leader-with-hung-store.md) had brought it in.

**Cause.** The leader's write of a 128 MiB entry passed 4 s while the peers were still receiving it, so they looked quick, and it handed over.

**Fix.** Any job may take 0.5 s longer for each MiB of the largest entry on its way. The time is per server and not per job, since a small write can wait behind the large one. Adding up the entries, or not judging at all while one is on its way, would let
a stream of blocks hide a real hang.

Two of us fixed this at once. The other fix gave time only to a leader, and only for handing over, so its servers still said that they were not ready; it was taken out again.

**Test.** `replica::hangs::a_leader_gets_the_time_that_a_large_entry_takes`.

**Cost.** A hang is noticed up to 64 s later after the largest block, and about 1 s later after one of the default workload.
