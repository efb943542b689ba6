# The slot after opening in stages

f2ffe7c2 and 8a9cfe99 ran in turn, three times each, with [the last comparison's commands](slot-after-the-chains.md). Both are release builds without LTO, on a machine of 32 cores without IFMA that the servers and the generator shared. **The default became 10% slower, and transfers 7% faster.** No answer was wrong.

The host held back 18 to 19% of the CPU in the first pair, and at most 0.2% in the others. So the ratios are of the other two pairs' means, and for the worst slot of their worst.

| Each run, in ms | Commit | Slot p50 | Worst slot | Build | Validate | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|---|---|
| Default at the peak | Old | 13,375; 6,788; 6,770 | 14,493; 6,979; 7,295 | 6,977; 3,941; 3,951 | 4,950; 2,839; 2,794 | 226; 165; 169 | 1,726; 1,626; 1,646 |
| | New | 16,985; 7,463; 7,449 | 18,776; 8,016; 7,682 | 9,343; 4,214; 4,211 | 6,648; 3,245; 3,199 | 300; 195; 193 | 2,077; 1,725; 1,718 |
| | Ratio | **1.10** | 1.10 | 1.07 | 1.14 | **1.16** | 1.05 |
| Transfers, twelve fork servers | Old | 3,365; 2,827; 2,795 | 3,611; 3,096; 3,312 | 2,185; 2,178; 1,997 | 852; 578; 651 | 88; 75; 78 | 1,856; 1,800; 1,922 |
| | New | 3,580; 2,666; 2,536 | 3,889; 2,988; 3,121 | 2,705; 1,936; 1,815 | 860; 651; 623 | 94; 73; 71 | 1,723; 1,674; 1,644 |
| | Ratio | **0.93** | 0.94 | 0.90 | 1.04 | 0.95 | **0.89** |

In the first pair the new commit was worse at both loads, by 27% and 6%.

**cd8b2a00 did not run.** These are only products of the two entries' ratios. They take b888ad76 and f2ffe7c2 to be equally fast, which was not measured. All four targets of 0.6 are still missed.

| Against cd8b2a00 | Slot p50 | Servers' CPU | Sent |
|---|---|---|---|
| Default | 0.81 × 1.10 = **0.89** | 0.78 × 1.16 = **0.90** | 0.90 × 1.05 = 0.95 |
| Transfers | 0.72 × 0.93 = **0.67** | 0.66 × 0.95 = 0.63 | 0.99 × 0.89 = **0.88** |

## The phases

Each cell has the two quiet runs, in ms. The last five rows count from the announcement, on the origin or the median server with validators.

| | Default, old | New | Transfers, old | New |
|---|---|---|---|---|
| Build | 3,998; 3,954 | 4,212; 4,220 | 2,205; 2,025 | 1,904; 1,867 |
| Quorum | 2,775; 2,764 | 3,172; 3,083 | 498; 519 | 556; 536 |
| Commit | 17; 19 | 17; 18 | 27; 38 | 17; 26 |
| Forkable | 2; 2 | 3; 1 | 7; 8 | 50; 3 |
| The origin has read the proof | 34; 29 | 298; 292 | 59; 50 | 97; 137 |
| Validators can start | 264; 281 | **207; 204** | 318; 368 | 445; 448 |
| The whole block is open | The same | 455; 434 | The same | The same |
| It is hashed | 484; 504 | 793; 758 | | |
| Its layer is staged | 531; 560 | 863; 839 | 282; 329 | 395; 385 |

[The stages](opening-a-block.md) let validators start 67 ms sooner, and all that follows is later. The transfers' gain is all in the build.

## Which change slowed the default

The build lost time before anything was published, so there are two causes. In a second comparison, on another such machine, 8a9cfe99 was patched to take four variants in turn, slot by slot, for twelve slots a run. Between those runs f2ffe7c2 ran three slots.

| Means, in ms | Each slot, in s | Slot | Build | Quorum | Servers' CPU, s | The proposer's look-ups | A validator's hashing |
|---|---|---|---|---|---|---|---|
| f2ffe7c2 | 6.9, 6.8, 6.8; 6.4, 6.4, 6.4; 6.6, 6.6, 6.4 | 6,579 | 3,850 | 2,663 | 163 | 446 | 52 |
| 8a9cfe99 | 7.3, 7.4, 7.5; 7.2, 7.3, 8.0 | 7,464 | 4,298 | 3,036 | 194 | 579 | 123 |
| `has_had_room` is never true | 7.4, 7.6, 6.8; 7.1, 7.6, 7.3 | 7,292 | 4,063 | 3,125 | 184 | 467 | 165 |
| `ROOM_SHARE` is a third | 7.2, 7.8, 7.0; 6.9, 7.7, 7.2 | 7,295 | 4,059 | 3,109 | 186 | 496 | 159 |
| Never true, and no fork moves | 7.5, 7.7, 7.0; 6.7, 7.9, 7.4 | 7,369 | 4,183 | 3,072 | 188 | 480 | 154 |

The third patched run lost 12% of its CPU to the host, and is left out. In the rows' order it took 10.5, 13.2, 10.7; 11.5, 13.1, 10.6; 11.2, 13.3, 7.1; and 10.9, 11.2, 7.2 s.
The sixth to ninth slots of a run cost more under every variant, which was not traced. Each variant has one of them and f2ffe7c2 none, so this table flatters the old commit. Six slots a variant are few, and their ranges overlap.

- **[Judging room by idle time](a-write-behind.md) costs about 0.2 s of the build and 8 s of CPU.** That entry says that a full machine leaves the scouts off. But this one is a sixth idle over a slot, and the rule asks for an eighth. Each of five servers then counts all 32 cores as its own. A share of a third does as well as no rule. It was not tried on the four-core machines that the rule is for.
- **The quorum's 0.4 s stays under every variant.** The phases point to the new way to publish: the block is hashed 0.28 s later, and a validator spends 0.1 s more in hashing. No switch confirmed that. Here every server hashes the block anyway, so the cure to try is the one that its entry names: no shares in that case. [Later switches](points-of-the-stages.md) found a larger cause in the stages.
- **Wrong guess: moves.** A run rebuilt 778 and 784 forks, and not 266 and 324, and a validator made 314 requests for 304. With no moves it made 298, and was no quicker.

## Not measured here

[Returning servers](returning.md#on-a-quiet-machine) and [overload](one-block-at-a-time.md#on-a-quiet-machine) were timed later. No commit after 8a9cfe99 ran here, and those change when a fork takes every core and how late shares are fetched.
