# Slots while machines fail

## The questions

Written before any machine was borrowed. The default workload has never run through failures. One machine cannot cut a server off in silence while its peers keep their cores, so it cannot say:

1. Which failure makes a slot late or missed, and at which step: the failure itself, or the return?
2. The neighbours' slot is half a second slower than the default's. Is that the bulk writers, the racing commits, or that validators which may commit do not wait for the block?

The smallest cluster that answers these has three zones of holders, five voters, and several servers of each other kind.

## The schedule

Fixed before any run, and the same in the rehearsal and at the full peak. The load is `neighbours`, for 40 slots on the clock. Times count from the end of the warm-up.

| Fails at, s | Returns at | Who | How |
|---|---|---|---|
| 10 | 30 | The leader | It falls silent, and loses power |
| 50 | 70 | The first holder of zone 1 | Likewise |
| 85 | 105 | The first builder's server | Its process is killed, and the builder goes on |
| 120 | 140 | The first validators' server | It falls silent, and loses power |
| 165 | 185 | Zone 3: a third of the holders, two of the five voters, and a third of the validators' servers | Likewise, all at once |

A silent machine sends nothing, not even a reset. One that lost power returns with no page cache, but with all that it had written, synced or not.
Builders' machines are in no zone here. A slot's proposer is drawn by the seed, so no server could save a slot whose proposer is cut off.

The target is at most one slot missed, and none over 8 s.

## The rehearsal

39 two-core holders, five voters, four validators' servers, six builders and 60 validators, with 125 million leaves and a window of 8. The neighbours were one bulk writer, four history readers and six racers. The servers were `f2ffe7c2`, before returning servers were kept out of service.

**The reports were lost,** by a mistake in collecting them, so the history was not checked. What follows is from the generator's progress, the servers' logs and each machine's counters. The run's own audit found no wrong answer.

Three of 40 slots were missed, and the worst took 8.7 s. **No miss came from a failure or a return.**

| Slots | What happened | Slots took, s | Excused |
|---|---|---|---|
| 2 to 5 | The leader fell silent. Another led 0.9 s later. The old one voted again 2 s after its start | 5.3, 4.6, 5.2, 4.4 | It, in three slots |
| 9 to 12 | A holder fell silent, and served 1.5 s after its start | 4.7, 5.3, 5.0, 5.6 | |
| 14 to 17 | A builder's server was killed. That builder built on a validators' server until a slot after its own was back | 7.1, 6.2, 6.7, 6.4 | It, twice as silent and once as joining |
| **18** | **Nothing had failed.** The build took 4.0 s, and ended with the work of a builder that had 34 to 45% stolen. Two quiet ones were done in 1.5 s | **7.5** | |
| 19 to 22 | A validators' server fell silent. Validating took 4.3 s twice, where 3.5 was usual | 6.5, 6.0, 4.7, 5.4 | It, three times as silent and once as joining |
| 26 to 28 | The zone fell silent, with the new leader. Another led 0.9 s later | 5.3, 5.6, 5.5 | Its three fork servers |
| **29** | The zone returned. But the build took 4.4 s on a machine with 44 to 51% stolen, and the other five were done in 1.7 s | **8.7** | |
| **30** | It waited for that late block | **7.1** | |

Slots 14 to 17 were not traced to the end. Three of the six builders' machines had 25 to 40% stolen then, and a validators' server 25%. The last ten slots had no failure and took 4.8 to 6.8 s.

**Wrong guess: that the returning zone made slot 29 late.** It came in the same second, and a returning zone was the worst moment of [the first large run](figures-of-the-first-large-run.md). The quiet builders' times rule it out.

## What the neighbours cost

The same machines then ran the default with one ingredient at a time, for eight slots each. The slots themselves, 4.1 to 6.7 s, varied too much to tell anything. So this is how long the mean validator's machine was receiving answers, beside the time stolen from the validators' servers.

| Added | Validator, s | Stolen, % | Over the default at that stolen time, s |
|---|---|---|---|
| Nothing; three runs | 2.24; 2.30; 2.47 | 5.8; 7.1; 10.2 | |
| Two bulk writers | 2.19 | 3.7 | 0.07 |
| The same, each held to one thread | 2.57 | 10.7 | 0.08 |
| Two racers, so that all validators may commit | 2.59 | 7.3 | **0.28** |
| 30 racers | 2.30 | 4.3 | **0.14** |
| Two racers, and committers wait for the block as readers do | 2.44 | 8.7 | 0.05 |
| 30 racers, likewise | 2.36 | 7.5 | 0.04 |

**Wrong guess: that it was the bulk writers.** They double what the servers send, but that work gives way. The cause was the validators' role. [The last full run](where-the-time-goes-2.md) shows three effects of being taken for a builder:

| Of a mean validator | Reader | Committer |
|---|---|---|
| Opening its fork, at the median. A builder goes round the servers in search of idle cores | 5 ms | 114 ms |
| Its writes. A builder's never become known, and so it never learns that it is no builder | Named by their hashes | All uploaded |
| Until the block opens | It waits | It does a builder's look-ups and hashing |

| Option | Verdict |
|---|---|
| Every committer waits | The switch above. A publisher could then [stall rivals with the same start](waiting-for-the-block.md) |
| A committer waits if it opened its fork after the announcement | On paper. So does a rival that starts late |
| A field in `open` | Servers refuse fields that they do not know, so a new client could not open a fork on an old server |
| **`expect_no_building` sends a header, and that fork shares as a reader's does** | Kept. The guide already tells validators to call it. The generator's racing validators now do |

The fork keeps its role and its private trail. All that others can learn is what they learn of a reader: that someone has retraced a published block.
It was not timed by itself. [The full peak](where-the-time-goes-3.md) has the neighbours beside the default.

Thirty racers also log 45 MB a slot, which adds about 55 ms to the commit. [That stays](overload.md).

## At the full peak

[39 of 40 slots were missed](where-the-time-goes-3.md#every-run-in-order), on hosts that held the clock with no program, and before a regression was cured. No answer was wrong, and the history passes the checker. The target stands untested on hosts that hold the clock.
