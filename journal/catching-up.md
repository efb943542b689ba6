# Catching up before voting

## Problem

A voter that returns with an old or empty disk has forgotten votes and entries that others still count on. openraft's documentation says
to rejoin under a new id, but an old disk cannot be told from a good one, so no operator would know to. The rule is in
[docs/replication.md](../docs/replication.md).

## Options

| Design | Verdict |
|---|---|
| Trust the disk, as Raft does | The model loses a block within 1,000 states |
| Hold back votes until the log has caught up, but keep the old term | The model loses a block with three voters: the voter acknowledges a leader that it had helped to depose |
| Hear from caught-up peers that meet every majority, and nothing more | Enough for three voters, where that is everyone. With five the model loses a block in two ways, below |
| Wait out an election timeout before the survey | Not built. It rests on clocks, and slows every start |
| Crash vectors on every message | Not built. openraft's tally of acknowledgements cannot be withdrawn from outside |
| **The survey, with the leader among those heard, and tickets** | Kept |

With five voters, one may be silent throughout a survey and still hold something that the starting voter told it. If it is the leader, it
counts a forgotten copy of an entry towards a majority that it completes later. If it is a candidate, it does the same with a forgotten
vote. Both were found by reasoning before the model was written. The model then confirmed each, when its clause was taken out, in
under 150,000 states.

With the whole rule it found nothing in 1.6 million states of three voters (three terms, three restarts) and 5.4 million of five (two terms,
two restarts). That took 108 s, so the tests run smaller bounds, half a million states.

A survey costs two rounds of probes. A restarted voter of three was serving 0.2 to 1.1 s after its process started.

## What we got wrong

The first override only skipped the survey. Rereading it showed that a server which had applied the dropped entries would carry on once
it was back: openraft takes any entry below its commit index to match, and a follower asked for entries by index alone. It would have
served other blocks under the same numbers, with no error. Eras close that, and a test holds it.

## Snapshots carry no data

Raft's snapshot is only a log position. A voter that is sent one gets the state as a follower would, from any peer, and then tells Raft
that it is there. So there is one way to copy a state, the leader is the last choice of donor, and Raft's timeouts and cancellations never
restart a copy.

## Elections

With a lease of 500 ms, a new leader was elected 730 to 890 ms after the old one was killed or frozen (ten trials), and 3 to 8 ms after it
was told to stop (five). Three servers pinned to one core each, with 150 validators that shared nothing and slots of 6 to 9 s, held no
election. Replication on the forks' runtime was not measured for comparison.

openraft's own check for a leader without a majority was left off. It silences the leader for two leases after one late acknowledgement,
which a slow disk causes right after an election. Ours acts on failed probes, which never wait for a disk.

With every sync delayed by 600 ms on all three voters, longer than the election timeout, the leader stayed through eight slots. After each
of three kills, one election was enough and the tip could be read again in 3.9 s. A voter does not campaign until four times its last
vote's sync has passed; how long it takes without that was not measured.

## What an override leaves behind

After `skip-catch-up`, a server with the dropped blocks went on answering reads at them, while the cluster gave their numbers to new blocks.

| Option | Verdict |
|---|---|
| Stop such a server when it hears of the new era | Built, but not enough: one that is cut off never hears |
| Ask a peer before every read at a block | Breaks the promise that such a read needs nobody's consent |
| Let the block numbers leap with the era | Built too. The cluster says `block_pruned` for the skipped numbers, which is always an allowed answer |
| Empty the server automatically | It may hold the last copy of acknowledged blocks |

The leap is 10 million because a layer's links count blocks back in 32 bits. A server that is cut off still reports a dropped commit as won, as its client was told.
