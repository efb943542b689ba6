# Which moves pay

## The problem

At a third of the peak there were 124 moves a slot for 144 forks. [At the full peak](where-the-time-goes.md) half of the validators moved, and half of all builds ended away from their builder's own server, where they took 4,970 ms against 3,102.

| Move | What set it off | Verdict |
|---|---|---|
| A client leaves the server on its own machine | That server's [probe](slow-machines.md) was 2 ms and twice over the median, as on 13 of 30 | **Gone,** in Rust, Python and TypeScript. What slows the server slows its client, and leaving adds a round trip. It still leaves at 30 ms a request, where no slot can be met, and when the server is dead or behind |
| A fork leaves a sluggish server in mid-block | 32 requests took 1.4 times the client's usual transit | **Tightened.** That is as true when the client's own machine is slow, or all servers fetch a block. The fork now opens an empty one elsewhere, and asks both at the same time for twelve calls. It moves only if its own is sluggish beside the other |
| New forks avoid a slow server on another machine | The probe | Kept. It costs no replay, and two such servers had a third of the last validators |
| A crowded server sends a client's next fork elsewhere | 105% of its share | Kept. It costs no replay either, and nothing else fills a new server |

TypeScript never moved in mid-block.

## Options

| Option | Verdict |
|---|---|
| No moves in mid-block | [On 500 machines](large-run.md#the-first-switches) the one whole slot without them was slower. That is thin, but it is the only switch on real hosts |
| A higher threshold | Tried there at 2.2 times: no better. It still cannot say whose fault the delay is |
| Leave the own server if it is slow by more than two round trips | Built first, in "Move a fork only to a server that is quicker at the same time". The full run then showed no machine on which leaving paid |

## Measured

In [the rig of the beat](the-beat.md#how-it-was-measured), 16 validators had three servers. Their links were 3 ms slower for one second in three. Cells are medians of two or three slots.

| The slow spells are | Moves before | Now | Last validator in ms: before | Now | With no moves |
|---|---|---|---|---|---|
| The same on all servers | 10 | **0** | 6,056 | 5,914 | 5,707 |
| Each server's own | 6 | 7 | 5,841 | 6,040 | 5,610 |

**The counts hold, and the times show little.** The three servers shared three cores, which were full, so a quicker link could gain nothing and a replay cost all. They do show that a move loses where servers have no cores to spare.
Whether the moves that remain pay on real hosts is still open.
