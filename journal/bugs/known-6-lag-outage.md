# After the voters had lagged, the leader's death took the cluster out for minutes

**Found by** an independent model tester of hangs.

**How it showed.** Two voters needed 30 ms for each write of a layer. After 12 s of small blocks they were 1,000 behind. The leader was killed, and no commit or tip came for as long as was watched; the backlog was 7 minutes' work.

**Cause.** The leader took a block whatever the others had applied. A voter acknowledged up to 256 MiB of unapplied log, which is 130,000 small entries.

**Fix.** One rule, in `raft/intake`, takes a block only when a majority has said that it has fewer than 8 to apply, and room. The commit waits for that, and after 5 s is refused with `overloaded`. The same case now commits 4.3 s after the kill.

Three more ways to the same outage were closed. A voter that fell far behind as a minority, and is needed later, counts whenever it has gained since the last block, and takes the log past its limit of 256 MiB. A leader
whose own store falls far behind hands over.

**Test.** `replica::lag`, and the cases in `raft/intake/tests.rs`. Each cluster test failed with its part of the fix taken out.

**Cost.** The chain grows no faster than a majority applies it, where it could run ahead in a burst. A commit can be refused with `overloaded`. The leader probes the voters once more for every second block, and
logs no block while it hears no majority. The peer protocol's `Standing` and `Submit` gain fields.

**What would not do.** The suggested limit of some dozens of entries: 32 were 14 s of backlog in this case, and a race of commits for one base is many entries and one block. A limit in time: a fast leader logs minutes of a slow voter's work in a second.
And simply waiting for a close majority: after the leader's death the slow third voter is part of every majority, so commits would wait for its whole backlog.
