# Where the time goes, after the changes that the first run asked for

## The questions

Written before any machine was borrowed. [The first run](where-the-time-goes.md) was 3.4 times its limit, and its machines mostly waited. The changes since were measured on one machine, or not at all. One machine cannot say:

1. What do they gain together at the full peak, on the same hosts and data as the program before, and how far is each from its own limit?
2. Do builders stay on their own servers, and do rounds wait less for slow holders?
3. Does a late slot on the clock still make the rest collapse?
4. What do blocks of 48,000, the neighbours and 200 ms slots do, which have no full-size report yet?
5. Do the new rules for sick links suspect sound peers on busy hosts?
6. Does the migration to superblocks work at 2 billion leaves, and how long does it take?

The smallest cluster that answers these is again the whole layout.

## The machines

Another 500, which is all that were to be had, laid out as [in the first run](where-the-time-goes.md#the-machines): 117 holders, 5 voters, 27 validators' servers, 30 builders with servers of their own, 400 validators on 320 machines, and the generator. The state had 2 billion leaves and a window of 72.
They are virtual, on shared hosts, and talk through tunnels that use their own cores. Their processors differ by a factor of 2 or more.

**Before** is the first run's program, with the servers of `7faf080f`. It seeded the state, filled the window and ran first. **After** is `7dd368c7`, started on the same data. Each ran once.

| The hosts | Before | After |
|---|---|---|
| Idle round trip at the median, ms: builder to holder; validator to server; server to holder | 3.0; 3.0; 2.8 | 2.6; 2.8; 2.5 |
| Stolen from builders and holders while building, % | 8.5 and 7.3 | 6.0 and 3.1 |
| Stolen from validators' servers and holders while validating, % | 10.2 and 6.0 | 9.1 and 3.5 |

**So the hosts favoured the new program,** and the ratios to the limits compare better than the times. They were also calmer than in the first run, where the same old program took 10.2 s and here 6.8. **That run's figures must not be set beside the new ones.**

## Every run, in order

A slot is *missed* if it has no commit by its deadline. It ends later, when 99% of the validators have voted and all servers can fork its block.

| | Load | Slots | Missed | Over the period | p50 / worst, s | The limit, s | Times the limit |
|---|---|---|---|---|---|---|---|
| Before | [Default, one slot after another](results/peak-flat-2-before.json) | 6 | 4 | 6 | 6.8 / 8.9 | 2.7 | 2.5 |
| Before | [8,000 skewed transfers, likewise](results/peak-transfers-2-before.json) | 10 | 0 | 0 | 2.3 / 3.3 | About 0.45 | 5 |
| After | [Default, one slot after another](results/peak-flat-2.json) | 8 | 1 | 2 | **5.4 / 7.7** | **2.45** | **2.2** |
| After | [Default, on the clock](results/peak-2-peak.json) | 15 | **6** | 8 | **6.0 / 8.6** | 2.45 | 2.5 |
| After | [8,000 skewed transfers, one slot after another](results/peak-2-transfers.json) | 20 | 0 | 0 | **1.7 / 2.5** | About 0.45 | 4 |
| After | [48,000 transfers, likewise, with 10 builders](results/peak-2-large.json) | 4 | 0 | 3 | 6.0 / 6.7 | About 2.4 | 2.5 |
| After | [The neighbours, on the clock](results/peak-2-neighbours.json) | 6 | 0 | 5 | 6.1 / 6.6 | 2.45 | 2.5 |
| After | [1,000 transfers every 200 ms, with 4 builders](results/peak-2-fast.json) | 100 | **100** | 100 | 0.44 / 0.66, of the 70 that committed | About 0.08 | 5 |

**No target for these loads is met.** They were 4 / 5 s on the clock with no slot missed, 1.0 / 1.5 s for transfers, 6 s at worst for large blocks and the neighbours, and 1% missed at 200 ms.

The default's limit is 296 of each of the three round trips, and 0.1 s for the hashes that must be in series. It is generous, since a server can choose its nearest copies: at the tenth percentile of the round trips it is 1.8 s, and the slot three times that.
The limits of transfers are the first run's, scaled by the block's size.

**The generator changed too.** Its proposals now name their key list, where it sent the list to every validator, and its builders wait for a late block. Most of the gain with transfers is where that sending was.

No run had a wrong answer. Each ended its own audit, and all eight histories pass the checker. The audit has no setting for its sample. The window was not full for the blocks of 48,000, and their audit covers one view.
The first warm-up slot of each default run and of the large blocks took 8 to 14 s. That was not traced; these tunnels are slow to resume after a rest.

## The table

The default is the run without a clock. Times are in ms, and means over the slots. Cells are **before → after**.

| | Default: half | 90% | Last | Transfers: half | 90% | Last |
|---|---|---|---|---|---|---|
| Builders have their roots, from their start | 2,464 → 1,944 | 3,877 → 2,529 | 4,926 → 4,589 | 972 → 747 | 1,230 → 1,059 | 1,683 → **2,255** |
| The proposer, whom the slot waits for | 3,095 → 2,336 | | | 1,037 → 852 | | |
| Its `publish`, and the proposal's sending | 69 → 32 | | | 978 → 145 | | |
| The block is open on validators' servers, from its announcement | 398 → 423 | 558 → 467 | 719 → 498 | 452 → 343 | 565 → 372 | 627 → 406 |
| Its layer is staged there | 674 → 653 | 898 → 755 | 1,142 → 836 | 720 → 416 | 857 → 459 | 970 → 497 |
| And on the other servers | 510 → 353 | 617 → 435 | 856 → 521 | 639 → 430 | 752 → 534 | 911 → 736 |
| Validators have voted, from the proposal | 3,118 → 2,717 | 3,634 → 3,106 | 4,643 → 3,620 | 745 → 347 | 806 → 382 | 1,265 → 492 |
| The commit: median and worst | 61 → 74 | | 92 → 125 | 91 → 105 | | 103 → **228** |
| Servers can fork the block, from the commit's answer | 14 → 8 | 24 → 29 | 64 → 88 | 9 → 11 | 41 → 51 | 149 → **270** |

The first six default slots had the same proposers before and after. Each was shorter, by 3.1, 0.3, 1.3, 1.1, 0.2 and 1.8 s.

| Single requests, ms | Default: typical | Slowest 1% | Transfers: typical | Slowest 1% |
|---|---|---|---|---|
| A validator's read, or its wait for its keys | 8.6 → 7.1 | 25 → 23 | 12 → 211 | 226 → 467 |
| Opening a fork | 5.1 → 4.7 | 167 → 109 | 11 → 5 | 166 → 228 |

With transfers, the wait for the block to open used to be hidden behind the proposal's sending.

Machines' time after the changes, in percent of their cores, as the mean of each role. Building lasts until the proposal, and validating from there until 90% have voted.

| Default | Computing | The kernel, for the server | The tunnel | Idle, for the disk | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| Building: builders | 19 | 4 | 5 | 0 | 6 | 59 | 5.5 |
| Building: holders | 6 | 7 | 5 | 1 | 3 | 71 | 4.6 |
| Building: validators' servers | 1 | 0 | 1 | 0 | 2 | 96 | 0.6 |
| Validating: validators | 3 | | 2 | 0 | 1 | 92 | 0.1 |
| Validating: their servers | 12 | 5 | 5 | 0 | 9 | 61 | 14 |
| Validating: holders | 5 | 7 | 7 | 1 | 4 | 68 | 2.1 |
| Validating: voters | 4 | 3 | 3 | 0 | 4 | 83 | 10 |
| **Transfers** | | | | | | | |
| Building: builders | 31 | 3 | 3 | 0 | 6 | 51 | 10 |
| Building: holders | 9 | 9 | 3 | 2 | 3 | 70 | 8.4 |
| Validating: their servers | 11 | 9 | 5 | 0 | 14 | 55 | 111 |
| Validating: builders' servers | 18 | 14 | 7 | 0 | 7 | 45 | 69 |

What a row lacks is interrupts and the sampling. In the default, no server was over 45% busy. **The machines still wait,** and the chains say for what:

| Default, ms | All | The client's turn | Its network | To leave | In flight | At the holder | Look-ups | Hashing | For a core |
|---|---|---|---|---|---|---|---|---|---|
| Before: the 144 builds on their own server | 2,423 | 29 | 228 | 87 | 792 | 300 | 379 | 454 | 136 |
| Before: the 36 elsewhere | 3,974 | 17 | 2,825 | 148 | 1,030 | 369 | 384 | 414 | 180 |
| After: the first 90% of builds | 1,913 | 27 | 169 | 87 | 698 | 209 | 240 | 283 | 160 |
| After: the last 10% | 3,397 | 38 | 332 | 151 | 1,377 | 204 | 405 | 455 | 345 |
| Before: the first 90% of validators | 3,056 | 17 | 946 | 446 | 967 | 253 | 377 | 4 | 72 |
| Before: the last 10% | 3,861 | 13 | 1,531 | 484 | 1,221 | 234 | 443 | 5 | 94 |
| After: the first 90% of validators | 2,679 | 14 | 875 | 242 | 857 | 170 | 440 | 12 | 71 |
| After: the last 10% | 3,241 | 9 | 1,249 | 255 | 1,076 | 150 | 449 | 13 | 100 |

[Work on a reply](reply-by-reply.md) now counts under the round, so builders' look-ups and hashing do not compare. Their totals do. A validator's look-ups include its wait for the block to open.

| Who was last | Why |
|---|---|
| Builders | **A slower machine, and the same one each time.** A builder's mean follows its stolen time, with a correlation of 0.93 and 72 ms for each percent. The eight with 1% or less took 1.6 s. The one with 37% took 4.6 s, was last in every slot, and was the proposer of the one missed slot |
| Validators | **Slower servers, in part.** Two of 25, with 12 and 14% stolen, had 100 of the last 320. A server's mean follows its stolen time (0.72), and the server explains 35% of the variance. The last tenth loses 0.37 s on the way to its server, and 0.22 from there to the holders |
| Servers, to fork a block of transfers | One server, with 53% stolen while it took the layer, was last in 11 of 20 slots. The commit now comes 0.2 s before the last server has staged the layer |

## What each change shows

All changes ran together, so **none has a time of its own here.** These are the counts and parts that each was to move.

| Change | Before → after |
|---|---|
| [Builders stay](moves.md) | Builds elsewhere: 36 of 180 → **0 of 240**. The builder on the worst machine took 4.9 s by leaving, with 29% stolen, and 4.6 by staying, with 37% |
| Fewer moves | Forks rebuilt in a slot: 186 → 57 |
| [The beat](the-beat.md) | A validator's wait to leave: 446 → 242 ms. **But a holder's packets while validating rose by two thirds,** 6,200 → 10,300, where a fifth was expected. Part of that is 25 servers in use, and not 20 |
| [Holders' messages](one-encoding.md) and [disks](holders-and-their-disks.md) | At the holder: 253 → 170 ms. A holder's CPU for requests: 1.8 → 1.3 s a slot. For scrub and audit: 0.21 → under 0.02. No disk was as bad as in the first run, so avoiding those was hardly tried |
| [Work on each reply](reply-by-reply.md), with the two above | A build on its own server: 2,423 → 2,061 ms |
| [Hashing once, and streaming](hashing-a-block-once.md) | Transfers: a validators' server's bulk CPU, 1.5 → 0.4 s a slot. The last server opens the block 0.22 s sooner in both loads, **but the default's median server no sooner.** Bytes sent in a slot **did not fall:** 3.9 → 3.9 GB, and 3.6 → 3.7 with transfers, of which 0.35 are now key lists |
| [Fetching once](building-through-a-view.md) | Rounds of a builder's writes: 63 → 1. The first 90% of builds: 957 → 755 ms. The last tenth got worse, 1,480 → 1,676, on three machines with 22 to 42% stolen |
| Key lists by name | The proposal's sending: 750 → 16 ms. The quorum then takes 344 ms and not 29, so the gain is 0.42 s |
| Waiting for a late block | **The clock no longer collapses:** all 15 slots committed. Builds of 3.3 and 4.4 s began two series of two and four missed slots, and each ended by itself. The old program was not run on the clock on these hosts |
| All | The servers' CPU in a slot: 472 → 383 s, and 182 → 150 with transfers |

**[The migration](superblock.md) works at this size.** All 179 servers stopped within 0.7 s each. Started together, each was ready in 2.7 to 5.0 s, which includes an election. No run without a migration was timed beside it.

**[Sound peers](sick-links.md) were seldom suspected.** There was no election under load with either program. The old one logged "routing around a peer" 0 times in its two runs, and the new one 0 times in the same default and once with transfers. With blocks of 48,000 it did so 10 times, and never in the other three runs.
Eight of the 11 were by or of the server with 53% stolen. That server also refused one fork after 5 s, as out of touch with a leader, in the first warm-up of the large blocks. The old program did not run those, so we cannot say that the new rules are the cause.

**Wrong guess: that builders' tail was their eviction.** Now that they stay, the 90% come 1.3 s sooner, but the last only 0.3. A builder on a bad machine is slow wherever its server is.

## To repeat it

[`results/peak/`](results/peak/) has the sampler that each machine runs, the timing of round trips, and the script that makes these tables. Try all the steps in miniature first. The whole took 392 core-hours.

| Step | Minutes |
|---|---|
| Start the holders alone, and seed them | 8 |
| Add the other servers and the generator. Fill the window while the validators' machines start | 9 |
| Time the round trips. Run the old program, without a clock | 2.7 |
| Stop all servers, start the new program, and time the round trips again | 0.5 |
| The six runs, with audits of about 20 s, and 62 for the last. Collect the samples during that | 9 |

## What stands between the result and the limit

The default's mean slot is 5.77 s, or 3.3 s over its limit. Largest first:

| s | What | The measurement |
|---|---|---|
| 0.76 | **The proposer's machine.** It is picked by the seed, so its stolen time is the slot's. This is also all of the worst slot | 2,336 ms, against 1,578 on the eight quiet machines. In the last tenth of builds every part of the chain grows, except the time at the holder |
| 0.70 | **A quiet builder's work and wake-ups** | 1,578 ms, against 875 for its round trips and hashes. Over all builders, look-ups and hashing outside the rounds are 557 ms, the client's local hop 185, waiting for a core 179 and the holder 208, while 59% of the cores idle |
| 0.70 | **The validators' tail** | The slot's second half takes 3,433 ms, and the mean validator 2,735. Nothing repeats a slow validator's hop to its own server |
| 0.48 | **A validator's rounds, beyond the wire** | 243 ms to leave, 168 at the holder and 74 for a core |
| 0.44 | **The block's opening** | Look-ups take 441 ms, and the block opens after 423. The origin has read its proof at 104, and the median server has it at 380 |
| 0.22 | The wire under load | 1,791 ms in flight and to the server, against 1,575 idle |

On the clock, add **what a late slot costs the next ones.** Their builders wait 0.6 to 2.0 s for its block, and a usual slot has only 0.6 s to spare. Four of the six misses were slots that started late.

With transfers the mean slot is 1.74 s, or 1.3 s over:

| s | What | The measurement |
|---|---|---|
| 0.68 | **The build and its `publish`** | 981 ms, against about 300. The proposer waits 275 ms for a core with half of its cores idle, and 388 count as its network though its server is local. Neither was traced. At 48,000 the build is 3.5 s of 6.3 |
| 0.40 | **The commit, and the slowest server's layer** | 128 and 270 ms. Half of the servers can fork after 11 ms, and 90% after 51. Each still takes the whole layer, and receives 70 to 90 MB/s meanwhile |
| 0.23 | **The block's opening** | The quorum takes 360 ms, against 130, and the block opens at 343 |

At 200 ms a slot's parts add up to more than the period even without lateness: 114 ms to build, 116 to the quorum, 31 to commit and 63 until the last server can fork. So every slot starts late.
