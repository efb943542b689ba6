# What a builder of transfers hashes, and when

## The problem

The build is three quarters of a slot of transfers, and [half of its CPU was not hashing](building-in-parts.md#what-stands). [The last count](builders.md#counting-again-in-a-server) had found no needless hash. But it was made before servers [hashed beside the writes](building-through-a-view.md#hashing-beside-the-writes).

[`builds.rs`](results/view-build/builds.rs) runs only the builds. A patch counted the kernels' permutations, and could hide IFMA. One builder and its server shared four cores of a Zen 5, with no LTO. The whole state had 8 million leaves. The spread one had 32 million, on six holders that shared a fifth core, behind a delay line of 2.8 ms. **The machine's load was 60 to 150, so the counts are exact, CPU times are rough, and wall times say little.** Old and new took turns, and gave the same roots. Nothing here ran on separate machines, or as a whole slot.

## The roofline

The least is one hashing of the block at its roots. It includes the [level that is not stored](stored-levels.md), and no reverted write, since those never leave the client. The lanes are over 99% full.

| Thousands of permutations, whole | The least | Before | Now |
|---|---|---|---|
| 1,000 skewed transfers | 51 | 52 | 52 |
| 8,000 skewed | 307 | 349 | 326 |
| The same without IFMA | 307 | 359 | 325 |
| 8,000, not skewed | 356 | 402 | 384 |
| 48,000 skewed | 1,362 | 1,705 | 1,555 |
| 8,000 skewed, six builders at once, with `FORKWOOD_IDLE_CORES=4` | 307 | 350 | **311** |

So **an eighth to a quarter more was hashed than the roots need.** Each write hashed its busy slots again. Early writes hashed their leaves higher than later ones left them alone. And every job ran in the end, since the roots waited for it, at the priority of work that others wait for. A moment of idle cores was enough to queue them.

Of the rest, for each 100 samples in the hash kernels, before the changes:

| | Whole | Spread |
|---|---|---|
| Reading the siblings | 15 | 21 |
| Finding each key for its value, and again for its write | 8 and 10 | 8 and 13 |
| Plans and nodes | 11 | 13 |
| Filing the holders' replies, and freeing them | | 11 |
| The trail | 4 | 4 |
| System calls | 2 | 10 |
| All that is not hashing | 64 | 102 |

Nearly all of those are cache misses. The client's four passes add a tenth to the server's CPU. A builder fetches 25,500 keys for 8,000 skewed transfers, each once.

## Hashing ahead

| Option | Verdict |
|---|---|
| Never | The least CPU. But the cores of a builder's own server idle while it fetches: the roots came 141 to 150 ms after the execution, against 94 to 119 |
| Cancel each write's jobs at the roots | Not built. They all run in turns of 2 ms, so nearly all would be half done |
| **One list of jobs for each tree, and a worker for each idle core. A worker stops when none is idle. The roots drop what has not started** | Kept. A job goes by all that has been written when it starts, and leaves out the leaves that have changed twice |
| Stop one level lower | Not built. On paper it halves what is still repeated, and adds as much to the wait for the roots |

| Whole, ms, each run's median | The server's CPU: before | Now | The build: before | Now |
|---|---|---|---|---|
| 1,000 skewed | 83; 79; 71 | 71; 67; 80 | 37; 36; 30 | 34; 34; 38 |
| 8,000 skewed | 597; 570; 548 | 564; 533; 527 | 201; 176; 175 | 186; 185; 186 |
| The same without IFMA | 1,335; 1,320; 1,152 | **1,113; 1,167; 1,026** | 385; 369; 362 | 355; 327; 315 |
| 8,000, not skewed | 588; 528; 566 | 478; 529; 537 | 199; 165; 178 | 175; 214; 182 |
| 48,000 skewed | 3,040; 2,351; 2,411 | 2,635; 2,543; 2,469 | 1,061; 728; 725 | 929; 844; 777 |
| Six builders, as above | 542; 507; 504 | **462; 446; 396** | 1,197; 1,117; 1,113 | 1,464; 1,176; 1,113 |

**With IFMA the build was not shown to be quicker.** The six builders were slower in two runs, at a load that rose to 150. Their hashing is now background work again, which gives way on a full machine, and they [end in turn](scheduling.md#long-steps-one-after-another): the first after 632 to 834 ms, and not 1,032 to 1,058.

## The holders' replies

Each key took a lock and up to two SipHashes at each of five visits, and a lock waits for all earlier reads. A list is now hashed once a visit and sorted by shard, and a path's records are prefetched together. With no hashing ahead, all that is not hashing fell from 95, 95 and 94 for each 100 samples in the kernels to 85, 83 and 91. That is 4% of the server's CPU.

With both changes, a spread build of 8,000 took 250, 269 and 282 ms, and not 276, 324 and 312. Its server took 576, 614 and 637 ms of CPU, and not 623, 698 and 769. **Two later sets showed less.** In one the build took 290, 297 and 264 ms against 269, 273 and 310. With holders that were stopped two thirds of the time it took 320, 316 and 281 against 293, 326 and 310.

## The timeline

| Spread, ms, one build before the changes | |
|---|---|
| 23 | The first keys have come |
| 62 | The first part runs, with 500 transfers |
| 177 | The first pass's last keys have come. The holders' one core decides that |
| 212 | The execution ends. The server has done a quarter of its hashes |
| 251 | The last write has run |
| 319 | The queued jobs have ended. The indexed trees start on their upper levels only now |
| 348 | The roots |

That wait for the queued jobs is gone. Another showed on the whole state, where all keys come at once. The second part was nearly the whole block, and the server had nothing to hash during its passes. A part now has about twice the keys of all before it at most, in all three clients.

| The build, ms, with the new server | Any size | Growing |
|---|---|---|
| 48,000, whole | 827; 820; 811 | **745; 794; 778** |
| 8,000, whole | 178; 185; 157 | 173; 158; 163 |
| 8,000, spread | 271; 238; 249 | 248; 240; 257 |

Python and TypeScript were not timed.

## The builds of 20 s

[At the full peak](where-the-time-goes-3.md#the-table) one builder took 20 s a build, nearly all of it "the client's turn", and [some forks had only two timed requests](building-in-parts.md#each-change-on-113-machines). **Wrong guess: that a late view falls back to a round trip for each key.** That run's 1,342 builds had no miss, and 21 fetches each.

[`starved.py`](results/view-build/starved.py) lets one builder of six run for a fiftieth of the time, and shows the same signs with no miss. By reading, both have one cause. A losing build went on after the next slot had begun, so a builder that is slower than a slot ran several at once. And the times of requests are summed for each client, so each build took the sums of the others.

Builders now [stop builds that cannot win](../docs/clients.md). With a period of 300 ms, in two runs each, the starved builder's slowest build took 619 and 823 ms, and not 1,263 and 949. It finished 13 of its 32 builds, and none had lost all its sums, where 16 had. Without a clock a losing build still has its whole period, so a slow builder can still run several.

## What stands

1. **Without IFMA, about three quarters of its server's CPU are hashes that its roots need.** Where the builders fill the machine, no work on the rest can bring a slot to 0.8 of 0.5.0's, which hashed no large write ahead.
2. About 160,000 of 380,000 hashes still come after the last write, on the spread state: the last part's, the shared levels, and the nodes above new leaves. By count the last are 30,000, and could be hashed ahead with no repeat.
3. On idle cores, 6 to 14% more than the least is still hashed, since the first writes cannot know the block's size.
4. Each key is found twice. Keeping the first answer would save about 4% with IFMA, by the profile, and take 150 bytes a key. It was not built.
5. At the full peak the builder waited 471 ms of 1,000 for its keys. That run's holders suggested 1.5 million leaves a slot, where the builders asked for 0.8 million keys. Whether their disks decide the wait cannot be seen here.
6. The report's split of a build is wrong while one client runs several.
