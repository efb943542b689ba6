# Scaling out

## The run on 998 machines

The first rehearsal, on about 100 machines at `a5e5b0d`, had 65 servers with `--whole-keys` and 60 history readers. Its slots took 7.3 / 8.1 s (p50 / max) on a 9 s clock, 10.8 / 13.2 s on the 6 s one,
8.3 / 16.6 s with failures, and 14.3 s with 4,000 validators. We put the large run off, since more clients would only have measured the same miss, and made [a request wait once](all-keys.md) in place of twice.
That did not bring the slot under 6 s either, and we ran it anyway. [figures-0.1.0.md](figures-0.1.0.md#the-whole-network-on-998-machines) has the figures.

**Wrong guess: that machines cost nothing much until they run.** The plan was 30 slots of each scenario. Adding 880 machines and copying the program to them took 16 minutes, all paid for, with the 79 servers
idle meanwhile. That was three quarters of what we could still spend, and left under six minutes: 10 slots, 9 slots and 2. Start the clients' machines while the servers are seeding, not afterwards.

**Wrong guess: that a thousand machines would be slower than a hundred.** The same servers took 8.1 s with the generator on 37 machines and no history readers, and 7.0 s with it on 917 and 480 of them.
Eleven validators no longer shared a core, but that does not explain the quicker builds, and the hosts' load drifts. So the figures from small generators may understate the servers, those of the three-copy runs too.

A healed partition still makes the slowest slot, 14 s. No client is on those servers any more, but the slot waits until each can fork the block, and they fetch their missed layers from the servers that have the clients.

## A history for a state that the checker cannot hold

The chaos checker replays every fork on a model that starts from all the leaves, so it stops at 2 million. The options were to run the chaos load on a small cluster
beside the large one, which checks the wrong servers, or to give the model proofs in place of leaves, which the generator's own reference already does.
So the generator now records only its calls about the chain (`bench --record`), and the checker skips the model when the history starts without leaves.
Between them they cover both, but answers about leaves are only sampled.

The lines travel to process 0 with each slot's tally, so there is one file to collect. A call that is cancelled is recorded as unanswered, since a commit
that its client gave up on may still win.

## Surprises

- **History readers cost the generator more than validators do.** Each read is its own request and packet. 500 readers kept 27 one-core machines 35 to 96% busy,
  and the validators beside them made slots of 9 to 13 s where the servers needed 7.3. That rehearsal ran with 60.
- **An idle spread cluster is not free.** 200 servers with 15 holders, as processes on three cores, took over ten minutes to start, at a load average of 400, and we gave up. We suspect the
  reports between every server and every holder, but took no profile. With a whole base, 200 had run on 32 cores
  ([delivering-blocks.md](delivering-blocks.md#followers)).
- **Which machines you get matters more than placement.** Five servers fitted 23 unshared executions on one set and 19 on another, which moves the figure for 40
  servers from 62% to 77% of linear. [placement.md](placement.md#when-every-core-is-busy) has what we changed.

## The rehearsal on 63 machines

The run on a thousand machines is to follow a rehearsal that misses no slot. This one missed, so it did not follow. [figures-of-the-strided-base.md](figures-of-the-strided-base.md) has the table.
It took 23 minutes and about 195 core-hours: 2 minutes to start and seed, 2 to fill the window, and 3 for each scenario with its audit. Hashing the seed beforehand made seeding a matter of 80 s.

**Wrong guess: that three copies would route around a bad machine.** They do for holders, but validators gather on the lowest ids, and two of those six servers were on hosts that stole half as much time as they ran, or as much.
A flat default slot took 19.4 s at p50. The mean validator needed 7.2 s and the slowest 15.0, of which 5.1 were on the client's network, 3.3 waiting to leave and 4.8 in flight. With those servers closed to clients by hand,
the next default slot took 8.8 s. That is one slot, and the only one of that run that did not overlap another. So a server now [reports its steal](slow-holders.md).

**The floor.** The builders' chains took 3.0 to 7.5 s, and the database's proposer 3.1 to 5.0 s in four of five slots just before. The validators' floor did not finish three repeats in the 40 s that we allowed it, with two of its
six fronts on the bad machines, so there is no ratio. Either way the floor was over 6 s for the fourth set of machines running.

**What did gain.** `transfers` went from 4.5 s, with a worst slot of 16.5, to 2.5 and 3.1, and from 383 to 183 s of CPU. Ten times the validators added 0.3 s.

The failures ran on `transfers`, since the default workload already missed every slot without them. The peak had 25 slots and not 50, for the same reason.

## A stall that outlived its cause

On 48 servers, `transfers` ran with eight bulk writers, rewinds, 30 racing commits and faults. From the third slot on, a third of the validators took over 30 s, also after the faults had ended. Their requests showed up to 113 s of waiting for a core,
and 60 to 900 rounds each. The three servers that never recovered held 9 to 13 GB for their forks, and had run about 20 fewer publications than the others.

Validators that race may commit, so each has branches of its own, and they share nothing but the publication. One that misses it looks up, hashes and keeps a whole block. This is read from those figures and the code:

| Step | Now |
|---|---|
| A waiter gave up 2 s after the announcement, however near the publication was. All 67 on a server then did the block's work | It waits while the origin's reports come, up to 12 s |
| A commit ended a run that nobody waited for, and nothing could start it again | The next validator does |
| Those forks took the server past its spare memory, where it refused every publication. So each later slot did the same | It still holds publications up to a quarter of that memory |
| Each racer proved the block again, at the commit path's priority, on the servers with validators | One that has only retraced a proved publication takes its proof |

Two tests count the rounds in these four cases, and find none. **The stall itself was not reproduced,** and the run was not repeated. A request also ran to its end after its client had gone, which is what made the queue so long. [It now stops](overload.md#work-that-nobody-waits-for).

**Afterwards** the same workload ran on three copies of 6 servers, with 8 million leaves, a window that was not full, and 5 generator machines. The leader lost power for 14 s, and a copy was frozen for 25 s. Slots took 1.6 to 2.2 s
outside the freeze, 2.6 to 3.9 s within it, and 10.7 and 7.0 s just after, presumably while the woken copy caught up. None was missed, no validator was late, and the largest server needed 2.7 GB. The old code was not run on
that cluster, so this is no proof that the smaller set-up would have stalled.

## Next

1. A holder needs only its own share of a layer, and not until it folds. Taking [outlines](lazy-layers.md) for new blocks would shorten the slot's tail. The slot after a partition [had another cause](overload.md).
2. A round to the holders takes twice as long as the network needs, and we do not know why.
3. A slot that overruns should not make the next one build twice. That is the rollup's rule and not the database's, but it turns a miss of 20% into one of 80%.
