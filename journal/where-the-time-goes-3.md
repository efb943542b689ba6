# Where the time goes, the third time

## The questions

Written before any machine was borrowed. [The second run](where-the-time-goes-2.md) missed every target. The changes since were measured on one machine, or on a fifth of the layout with holders that read no disk. Those cannot say:

1. Does the default hold the clock at the full peak, over 100 slots, and how far is it from its limit?
2. Does it hold while machines fail, on [the fixed schedule](failures-at-the-peak.md#the-schedule)? That has never run at this size.
3. Are the neighbours still slower than the default?
4. What does the new way in which a block travels gain with 62 fork servers, in time and in bytes?
5. Do blocks of 48,000 and slots of 200 ms keep their clocks?
6. What do all changes gain together, on the same hosts and data as the program before?

The smallest cluster that answers these is again the whole layout.

## The machines

500 again, laid out [as before](where-the-time-goes.md#the-machines), with 2 billion leaves, a window of 72 and an identity for each client. A thousand were not asked for. The whole took 750 core-hours.

**These hosts were far worse than the second run's, so its figures must not be set beside these.** Nearly the same program took 5.4 s there and 7.3 here. No build here had LTO.

| The hosts | Second run | Run 1 | Run 10 |
|---|---|---|---|
| Idle round trip, median, ms: builder to holder; validator to server; server to holder | 2.6; 2.8; 2.5 | 2.7; 2.7; 2.8 | 3.2; 2.9; 3.2 |
| Stolen from builders and holders while building, % | 6 and 3 | 14 and 7 | 18 and 11 |
| Stolen from validators' servers and holders while validating, % | 9 and 4 | 12 and 8 | 12 and 11 |

**Before** is `e278d4d0`, which has no change for speed. **After** is `c0248905`. **Cured** is that with switches 1 and 2 of [this patch](results/peak/switches.patch), which main now has. Main's own build did not run.

## Every run, in order

| | Program | Load | Slots | Missed | p50 / worst, s | The limit, s |
|---|---|---|---|---|---|---|
| [1](results/peak-3-01.json) | Before | Default, one slot after another | 6 | 5 | 7.3 / 12.7 | 2.5 |
| [2](results/peak-3-02.json) | Before | 8,000 skewed transfers, likewise | 10 | 0 | 2.1 / 3.2 | About 0.45 |
| [3](results/peak-3-03.json) | After | As 1 | 6 | 5 | 8.6 / 13.2 | |
| [4](results/peak-3-04.json) | After | As 2 | 15 | 1 | 2.3 / **8.0** | |
| [5](results/peak-3-05.json) | After | The neighbours on the clock, with failures. 31 committed | 40 | 39 | 10.6 / 17.5 | |
| [6](results/peak-3-06.json) | After | Transfers without skew | 10 | 2 | 3.0 / **12.4** | |
| 7 | After | 48,000 transfers. Stopped after four slots of 13 to 19 s, three of them warm-ups | | | | |
| [8](results/peak-3-08.json), [9](results/peak-3-09.json) | Switches in turn | As 2 | 45; 40 | 0; 0 | 2.0 / 3.4; 2.0 / 7.1 | |
| [10](results/peak-3-10.json) | Cured | As 1 | 6 | 5 | **6.7 / 9.7** | 2.9 |
| [11](results/peak-3-11.json) | Cured, and validators avoid no stolen server | As 1 | 6 | 3 | 7.0 / 8.6 | |
| [12](results/peak-3-12.json) | Cured | Default on the clock. 11 committed | 15 | **15** | 10.5 / 15.9 | About 2.9 |
| [13](../docs/results/network-neighbours.json) | Cured | The neighbours on the clock. 6 committed | 8 | 6 | 7.6 / 9.6 | |
| [14](results/peak-3-14.json) | Cured | As 2 | 40 | 1 | **1.9 / 6.1** | About 0.45 |
| [15](../docs/results/network-large.json) | Cured | 48,000, one after another, with 10 builders and a window that is not full | 3 | 1 | 7.5 / 8.4 | About 2.4 |
| [16](results/peak-3-16.json) | Cured | 1,000 every 200 ms. 41 committed | 100 | **100** | 0.54 / 1.24, of those | About 0.08 |

**No target is met.** No run had a wrong answer, and all 15 histories pass the checker. A restart cut the audit of run 11 short, which fails that run. From run 6 on, each audit ran beside the next run.

## The regression

With [checkers that send the block](opening-a-block.md), every server waits for the slowest of 61. A receiver asked elsewhere after 20 to 150 ms, and that always ended at the origin, which checked the share again on its four cores. The count of those checks was not taken here: the cause is from reading, and from the origin's times.

| ms from the announcement, median server | Transfers: before | After | Cured | Default: before | After | Cured |
|---|---|---|---|---|---|---|
| The origin has read its groups | 127 | 632 | 153 | 110 | 1,288 | 799 |
| The whole block is open | 518 | 1,531 | 515 | 636 | 2,330 | 1,199 |
| The layer is staged, on validators' servers | 653 | 1,720 | 626 | 1,005 | 2,725 | 1,562 |
| A validator's look-ups, with its waits for the block | 373 | 1,342 | 360 | 625 | 970 | 375 |
| The last server can fork, from the commit | 261 | 509 | 268 | 60 | 1,542 | 144 |

The switches changed every 12 s. Cells are the slot's second half with transfers, in ms, as the mean and the worst.

| Switch | Run 8 | Run 9 |
|---|---|---|
| None | | 1,516; **5,782** |
| 1: the most stolen two fifths relay nothing | 1,043; 1,377 | |
| 2: shares are asked elsewhere later, and through a second relay | 1,166; 1,655 | |
| **Both, which is kept** | 976; 1,471 | 1,229; 2,341 |
| Both, and the layer gives way for longer | 1,263; 2,051 | |
| Both, and the origin checks three shares at a time | | 1,239; 1,836 |
| Both, and builders' servers relay nothing | | 1,063; 2,085 |

**The evidence is thin.** The control had only eight slots, and seven were as quick as any. The switches remove collapses, and gain nothing in a usual slot. Run 14 still had a slot of 6.1 s, with a build of 4.0 and a quorum of 1.7. Transfers without skew were not run again.

## The table

Runs 1 and 10, and 2 and 14. Times are means in ms, **before → cured**.

| | Default: half | 90% | Last | Transfers: half | 90% | Last |
|---|---|---|---|---|---|---|
| Builders have their roots | 2,843 → 2,788 | 4,963 → 5,952 | 8,408 → 8,166 | 1,147 → 879 | 1,766 → 1,304 | 2,275 → **7,731** |
| The proposer | 4,055 → 2,875 | | | 1,113 → 983 | | |
| Its `publish` | 16 → 43 | | | 142 → 38 | | |
| Validators have voted | 3,670 → 3,703 | 4,349 → 4,191 | 5,346 → 4,998 | 595 → 592 | 801 → 688 | 942 → 815 |
| The commit | 102 → 62 | | | 164 → 58 | | |
| Servers can fork the block | 15 → 18 | 33 → 90 | 60 → 144 | 18 → 22 | 78 → 84 | 261 → 268 |

**The default's proposers differed, so its gain is mostly the draw.** The median builder and validator are as before, on hosts with more stolen. The servers' CPU in a slot fell from 622 to 582 s, and from 225 to 184 with transfers. They sent 4.0 GB as before, and 3.2 for 3.8.

| Run 10, % of cores | Computing | The kernel | The tunnel | For the disk | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Building: builders | 24 | 5 | 4 | 0 | 18 | 45 | 3.5 |
| Building: holders | 9 | 7 | 5 | 1 | 11 | 62 | 3.3 |
| Validating: their servers | 14 | 4 | 4 | 0 | 12 | 63 | 9.8 |
| Validating: holders | 7 | 6 | 6 | 1 | 11 | 63 | 1.8 |

| Who was last | Why |
|---|---|
| Builders | Stolen time, with a correlation of 0.97 and 96 ms for each percent. The seven with 5% or less took 2.2 s, where twelve took 2.55 before. The eight with over 25% took 3.2 to 7.6 s |
| Builders of transfers | **Not traced.** In run 8 one builder's 36 builds took 20 s on average, nearly all of it the client's turn |
| Validators | No longer their server, which explains 10% of the variance and not 46%. Most are on eight servers. But run 11, which avoids none, was no slower. The last tenth loses 0.5 s on the way to its server, and 0.3 from there to the holders |

## What stands between the result and the limit

Run 10's mean slot is 7.6 s, or 4.7 over its limit.

| s | What |
|---|---|
| 1.2 | A quiet builder, beyond its round trips and hashes |
| 1.0 | The validators' tail, the commit and the last server |
| 1.0 | A validator's rounds beyond the wire: 392 ms to leave, 376 at the holder and 191 for a core |
| 0.7 | The proposer's machine |
| 0.5 | The wire under load |
| 0.4 | A validator's look-ups, and its waits for the block |

A slot that is longer than the period makes every later one late, which is all of runs 5 and 12. So run 5 says little of failures, except that the chain went on and every server returned. The slots of the zone's absence and return took up to 17.5 s, and others up to 16.7.
With transfers, the build is 0.7 s over, the opening 0.45 and the last server's layer 0.27. Among the neighbours, a validator now opens its fork in 6 ms and not 131.
