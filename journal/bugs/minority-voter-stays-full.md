# A voter that filled its disk in the minority stayed full

**Found by** a model, reading the rule by which [the leader takes a block](known-6-lag-outage.md).

**How it showed.** Blocks go on while a majority has room, so a voter with a smaller disk took them until it was full. `admin history` then freed the others' disks and not its own. It stayed behind until an operator made room, and so did a follower.

**Cause.** That command is in the log behind the blocks for which it has no room.

**Fix.** Every 10 s that its disk refuses writes, a server asks the voters how much disk their states take. If a majority of them is sound and further on, with states that would leave a quarter of its layers' room free, it deletes its chain, layers and index, and copies the state. Its log and its vote stay.

An earlier try weighed those states against the free room, and was left out because another program could take that room. Now the copy must fit in what the server's own state takes, so a disk that another program has filled causes none, and each such copy leaves a smaller state.

**Not chosen.** To stop taking entries while nearly full leaves the command behind the same blocks. To shorten the window ahead of the log would change the verdicts of the rewinds in between.

**Cost.** The old state goes before the copy is checked, as in any copy on a short disk, so that server serves no old block meanwhile. An archive, a mirror and a server with parts of a strided base have what no copy brings back, and still wait for room. So does a disk on which the voters' state would barely fit.

**Test.** `a_voter_that_filled_its_disk_in_the_minority_…` and `a_voter_and_a_follower_with_one_full_volume_…` in `crates/replica/tests/cluster/room.rs`.

## The others' states had to be saved too

**Found by** a model, reading this fix. The full voter deleted its state on the word of voters that had applied more, but perhaps not synced it. Once holders have folded a block, no log can bring its layer back, so a power cut and one lost disk could then have cost a saved block.

**Fix.** A voter syncs before it gives that word. It gives none if it lacks what the asker may be counted on for: every leaf until the state is spread, and after that the layers, which an archive may have folded. Only the sync has a test.

**Cost.** One sync on each voter every 10 s while a server is full. Beside such voters the server waits for room, as before.

**Test.** `room::a_full_voter_keeps_its_state_while_a_majority_of_the_others_cannot_sync_theirs`.
