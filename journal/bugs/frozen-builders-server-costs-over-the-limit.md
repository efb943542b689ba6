# A frozen builder's server can cost a slot over 1.5 s

**It stands for a freeze within about 0.2 s of the publish.** It costs time, and no answer was wrong. An independent model tester found it.

## What came

Six fork servers, three holders and three generators shared four cores, on a machine with a load of 65 to 160. The one builder preferred a server that no validator used. That server was stopped with SIGSTOP at a moment that swept through the slot. The client had [the probe for uploads](../opening-a-block.md#a-frozen-builders-server). The servers took turns between [two rules for hedging](../testing-the-opening.md#patient-hedges-gained-nothing).

| Transfers | Frozen | A plain slot, s | Slots with a freeze, s |
|---|---|---|---|
| 3,000 | A follower, for 2.8 s | 0.4 to 0.8 | 0.6 to 1.3 in all 7 |
| 8,000 | A follower, for 2.8 s | 0.7 to 1.1 | 1.0, 1.4, 1.5, **3.1, 3.2, 3.3, 3.9** |
| 8,000 | The leader, for 2.8 s | 0.7 to 1.2 | 1.4, 1.5, 1.7, 2.1, **3.0, 3.2, 3.3, 3.4** |
| 8,000 | A follower, for 6 s | 0.7 to 1.1 | 2.1 in all 3 |

## Why

The leader's four long slots were taken apart:

- **Frozen in the build.** The builder had moved and finished 0.8 s late. The slot then waited 1.4 and 1.8 s for the frozen server to be able to fork, since the generator had not excused it. With freezes of 6 s that wait was 0.4 to 0.7 s. That is the thaw, below.
- **Frozen just after the publish.** Three waits follow each other: 1.3 and 2.0 s to the quorum, 0.5 and 0.7 s for the commit, and 0.4 and 0.9 s until all can fork. By reading, the validators' server first waits 0.9 s to find the origin silent, and its validators then look the block up and hash it themselves.

A silence should be found once, by whoever first waits for it, and not by each step in turn. That was not built.

There are no figures from a quiet machine. A comparison with 0.5.0 was to make them. Its first try was cut off after 65 s, and there was no time for the rest.

## Traced

Five fork servers, three holders and the generator shared four cores, at a machine's load of 60 to 220. A slot of 8,000 transfers usually took 0.7 to 1.2 s. Each server's times for each publication were read between slots. No answer was wrong.

| Cause | Adds | Now |
|---|---|---|
| **The thaw.** The generator asks a silent server twice, for about 2 s after the commit, and counts one that answers by then. All eight long slots above ended just after their 2.8 s | The rest of the freeze | It is how a slot is timed, and no client waits. With a server that was not the builder's frozen for 2.6 s, 3 of 30 slots took 2.8 to 2.9 s |
| **Stalls in series.** The frozen server still relays the block. Its seven shares were asked elsewhere one by one | 0.8 to 1.9 s | **Fixed** |
| Frozen in the build: the client finds the silence and builds again | 0.7 to 1.0 s, and one stall for the relay | Within the limit |
| Frozen before the commit: the same, in the commit | 0.4 to 1.0 s | Within the limit |
| Frozen during the call that publishes | 1.4 s and a stall, seen once | **Stands** |
| Frozen after the announcement, before the steps have left: 0.9 s to find the silence, the validators' own hashing, and then the commit's rebuild | 2.2 to 2.7 s, in 4 of 28 freezes | **Stands** |

**The stalls.** A share is asked of a second source once nothing has come for 200 ms. But that source may have it at hand, above all if it is the asker itself. Its answer then counted as progress before the next share's turn to look. One server asked at 285, 486, 688, 890 and 1,092 ms. A stall now counts from the last slice that came unaided. With a relay frozen just before the publish, at 6,000 transfers, a live server could fork over 0.7 s late in 4 of 20 slots before, and in none of 10 after. Those few runs show little by themselves, and the trace is the evidence. It was not run on many machines.

**A wrong guess** was that the 1.5 s were the timeout of a second source, which is that long.

**Why the rest stands.** A shorter timeout for the origin's silence would also fire on a busy origin, and then every validator hashes the block. For the builder to publish again elsewhere, its client would have to watch a server that owes it no answer. Neither is a small change.
