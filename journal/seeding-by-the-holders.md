# Seeding 20 billion leaves

## The problem

A holder needs the nodes above its extents, and a fork server every stripe's root: 156 MB at 20 billion leaves. `init` hashed the whole seed for those, which would take 17 CPU-hours on one machine, and each holder then hashed its share again. `--seed-roots` saves that only if somebody has done it before. Founding also dealt even shares whatever the machines, and left the planner to find out that they did not fit.

## Where the roots come from

| Option | Verdict |
|---|---|
| Each holder writes its roots to a file. The operator collects and merges them, and `found` runs a second time | Written out first, and not built. It moves 470 MB from 393 machines by hand and 156 MB back, and a half-founded holder must outlast a restart |
| Holders start without the roots, as a fetched extent does, and fork servers ask the running holders | No new process. But an extent with no known state counts as of another chain, and a holder takes no call before a voter runs. Both are safety rules, and this is only for load tests |
| The first voter's `found` gathers | It cannot know when the last founder has been, without a timer |
| **`forkwood gather`, at an address that `init --gather-at` names** | Chosen. `found` stays one step: a holder hashes, sends, waits and finishes. The gatherer holds no state but the finished file, so either side may start first or again |

An extent's roots count once two holders have given the same, so a third that is slow or lost holds nobody up. A holder gets only the nodes from the extents' level up, about 100 kB, and proves its own stripes against them. So one that hashed otherwise fails to be founded. If all copies differ, the gatherer ends and names them. The callers show their servers' certificates.

`init` still hashes small seeds, since then servers can be founded one by one. Past 4 billion leaves it refuses.

## Capacity

Every founder must work out the same map, so a holder's own disk cannot enter into it. `init --holder-disk --holder-memory` puts one capacity into the founders' file, and the planner deals by it. When that fails, the planner is run again to find how many such holders would do, and how large these would have to be. Without the options, a holder refuses only a share that exceeds its free disk.

| 20 billion leaves, three copies | The planner's answer |
|---|---|
| 393 holders with 7.8 GiB and 23 GB free | They fit |
| With 22 GB | 462 holders, or 22.4 GB |
| 390 with 24 GB | 393 |
| 399 with 4 GiB | 423, or 5.7 GiB |
| 39 with 32 GiB and 240 GB | 45, or 61 GiB |

The larger machine is one that works, and not always the smallest: 39 with 32 GiB and 280 GB do too.

## Tried

With extents, disks and memories of a 4,096th, the map is the same: 1,197 extents on 393 holders. All 399 servers were founded through one gatherer in 54 s on four cores, most of which was their staggered start. **They could not then be run there.** 396 holders that each retried four times a second starved the voters. With 81 holders and three spares the whole run worked: of 14 slots of 1,000 transfers none was missed and no answer wrong, through a holder's loss and its healing. Nothing was seeded at full size.
