# A read that failed halfway was never taken to an archive

This is also the account of [damaged-archive-not-passed-over](damaged-archive-not-passed-over.md).

**Found by** an independent model tester of the core, whose checker of recorded requests saw it while followers were paused.

**How it showed.** A read whose block was pruned while it ran said `block_pruned`, and the same read a moment later was answered by the archive. Likewise a read that met a damaged page on one archive said `corrupt`, and the sound archive was never asked.

**Cause.** What goes wrong during a `Read` came back as the answer of each op, in a call that had succeeded. The clients turn to another server only when a call fails.

**Fix.** The server fails the whole call if any answer is `block_pruned` or `corrupt`, since neither says anything about that one read. This mends every client at once. `unavailable` stays with its op: a read of a part that has no holder is to fail alone, and no other server would do better. That was [wrong for a server that is cut off](cut-off-server-keeps-reads.md).

**Test.** `server`: `chain::a_read_whose_block_is_pruned_while_it_runs_fails_whole_and_so_can_go_to_an_archive`. The case of `corrupt` has no test of its own.

**Cost.** Where no server has a sound copy, the other reads of the same call fail with the damaged one.
