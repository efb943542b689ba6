# A voter that fills its disk in the minority stays full

It stands.

**Found by** a model, reading the rule by which [the leader takes a block](known-6-lag-outage.md).

**How it shows.** Blocks go on while a majority has room, so a voter with a smaller disk takes them until it is full. `admin history` then frees the others' disks and not its own. Nothing is lost, and its status says why it is behind.
The operator must make room on it, or empty it.

**Cause.** That command is in the log behind the blocks for which it has no room.

**Why it is not fixed.** Three ways were thought through, and the last was written.

- To stop taking entries while it is nearly full leaves the command behind the same blocks.
- To shorten its window ahead of the log would change the verdicts of the rewinds in between.
- To copy the state would work, but on a short disk a copy first deletes the old store. It would do so too when another program has taken the room for a minute, or when no state fits.

**Tried.** After 5 s of refused writes, the server asked the voters how much disk their states and logs took. If a majority was ahead of it, and one's state would fit on each of its volumes and at least double its free room, it deleted its own chain, layers and index, and copied that state.
The test below then passed, as did one for a follower, and one in which nothing fitted and the voter kept its state. Each ran once, on simulated disks with a whole base.

It was left out. A voter would delete its store unasked, on an estimate, to cure what costs only availability and an operator can cure. Another program could still take the room before the copy does, and there was no time to soak it.

**Test.** `replica::room::a_voter_that_filled_its_disk_in_the_minority_recovers_by_a_shorter_history` is expected to fail.
