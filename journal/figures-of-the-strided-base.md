# Two billion leaves on 48 servers, with the strided base

**No answer was wrong. Clients on an executor's view hold the 6 s clock, the default workload does not, and a run with failures did not.**

These runs had the strided base of 0.2.0, in which every holder was a fork server too. Their reports are in `docs/results/` at commit `b72e2a86`.

Three copies of 16 holders on separate 8-core machines, with a full window of 72 blocks, and the generator on 15 more.
Each row is one run on the 6 s clock, at commit `4b32329`. Six servers whose hosts stole up to half of their time had `takes_clients = false`. With validators on two of them, a default slot took 19 s.
Later commits move validators off such servers, which has not been measured.

![The time of each slot on 48 servers](images/spread-slots-0.2.0.svg)

| Workload | Slots | Slot p50 / worst, s | Build / validate p50, s | Server CPU, s a slot | Missed slots; late validators | Target |
|---|---|---|---|---|---|---|
| `transfers` | 20 | 2.5 / 3.1 | 1.2 / 1.3 | 183 | 0; 0 | 2 s: **missed** |
| The same with 4,000 validators | 10 | 2.8 / 3.9 | 1.2 / 1.6 | 297 | 0; 0 | None missed: met |
| Default | 25 | 11.6 / 17.4 | 5.2 / 6.3 | 562 | 25; all | None missed: **missed** |
| `transfers` with failures | 24 | Over 36 | 1.5 / 28 | 796 | 13; 39% | All in time: **missed** |

**The default workload cannot fit on these machines.** Its messages alone, with no database behind them, took 3.0 to 7.5 s for the builders' chains. The validators' chains did not end three repeats in 40 s.
A slot that overruns makes the next one build twice, so the clock lengthens it: the run's first slot took 8.8 s. Each request waits for the holders once. The proposer spent 1.4 s on the client's network
and 1.9 s in flight to holders, against 0.6 s in look-ups and 0.4 s hashing.

**The failures** were eight bulk writers, abandoned forks, four reorgs with 30 racers, a leader without power for 14 s, a copy cut off for 25 s, and a holder with an emptied disk. Before the first crash, slots took 4.6 to 6.6 s.
After it a third of the validators stalled, and stayed so. The history passed the checker. [The probable cause](scaling-out.md#a-stall-that-outlived-its-cause) is mended.

Since then that load has run only on 12 separate 6-core servers with 8 million leaves. The leader was killed for 14 s, a copy was frozen for 25 s, and a holder came back empty.
Its 16 slots took 3.2 s at p50 and 5.6 s at worst, as the copy froze. All committed in time, no validator was late, and the history passed the checker. The run was too short to show that garbage is flat.

A commit takes 80 to 130 ms at p50. A leaf takes 109 bytes in each copy. The largest server needed 2.7 GB besides its page cache, and 13.6 GB in the stall.
