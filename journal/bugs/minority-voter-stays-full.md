# A voter that filled its disk in the minority stayed full

**Found by** a model, reading the rule by which [the leader takes a block](known-6-lag-outage.md).

**How it showed.** Blocks go on while a majority has room, so a voter with a smaller disk took them until it was full. `admin history` then freed the others' disks and not its own. It stayed behind until an operator made room, and so did a follower.

**Cause.** That command is in the log behind the blocks for which it has no room.

**Fix.** Every 10 s that its disk refuses writes, a server asks the voters how much disk their states take. If a majority of them is sound and further on, with states that would leave a quarter of its layers' room free, it deletes its chain, layers and index, and copies the state. Its log and its vote stay.

An earlier try weighed those states against the free room, and was left out because another program could take that room. Now the copy must fit in what the server's own state takes, so a disk that another program has filled causes none, and each such copy leaves a smaller state.

**Not chosen.** To stop taking entries while nearly full leaves the command behind the same blocks. To shorten the window ahead of the log would change the verdicts of the rewinds in between.

**Cost.** The old state goes before the copy is checked, as in any copy on a short disk, so that server serves no old block meanwhile. An archive, a mirror and a server with parts of a strided base have what no copy brings back, and still wait for room. So does a disk on which the voters' state would barely fit.

**Test.** `a_voter_that_filled_its_disk_in_the_minority_…` and `a_voter_and_a_follower_with_one_full_volume_…` in `crates/replica/tests/cluster/room.rs`.
