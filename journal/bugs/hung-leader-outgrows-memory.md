# A leader whose disk hung stayed in office, and grew past its memory

**Found by** an independent model tester of hangs.

**How it showed.** The other two voters went on committing blocks of 3.8 MB, and the leader held 1,153 MiB with a `memory_bytes` of 1 GiB.

**Cause.** Heartbeats need no disk, and a leader handed over only for a disk that gave errors. Entries stay in memory until they are written, and the writer's queue was bounded by count alone.

**Fix.** Three jobs are timed: a batch of the log, an entry, and a sync of the store. A server with one that has lasted 4 s *hangs*: it is not ready, fit to lead or a relay. A leader that hangs hands over if a majority
does those jobs in under half of that time. It takes no entry while 64 MiB are unwritten. Its Raft then stands still, saving the successor's vote, so it learns who leads from its probes.

Two simpler rules were rejected. Counting a hang as a full disk would refuse commits with `storage` on disks that are only slow, and hand over among voters too slow to elect anyone.
Timing every call in the `disk` crate would count the long sync of a fold, for which nothing waits.

**Test.** `replica`: `hangs::a_leader_hands_over_whichever_of_its_files_hang_…`, `a_leader_takes_only_so_much_that_it_cannot_write` and `a_leader_stays_while_the_others_disks_are_no_better`.

**Cost.** A server that takes over 4 s for one block, for any reason, is not ready until it is done. Commits may wait for up to that long behind a hung leader's 64 MiB.
