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

In [the rig of the beat](the-beat.md#how-it-was-measured), 24 validators had three servers of four cores. Their links were 3 ms slower for one second in three. Cells are medians of only two and four slots, with times in ms.

| The slow spells are | Moves before | Now | Mean; last validator before | Now | With no moves |
|---|---|---|---|---|---|
| The same on all servers | 40 | **0** | 3,145; 3,601 | 3,095; 3,439 | 3,361; 3,612 |
| Each server's own | 26 | 30 | 3,241; 3,692 | 3,184; 3,748 | 3,257; 3,590 |

**The counts hold, and the times show nothing.** Even where another server was quicker, moving did not shorten the last chain in spells of a second. An earlier rig had 16 validators on servers whose three cores were full. There the moves also fell from 10 to 0 in common spells, and no moves at all was quickest by 0.2 to 0.4 s.
So the mid-block move is kept only for a server that stays slow. Whether it pays on real hosts is still open.
