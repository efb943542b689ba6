# Building a block in parts

## The problem

At the full peak, 8,000 transfers took [981 ms to build and publish](where-the-time-goes-2.md), against a limit of about 300. The proposer seemed to wait 275 ms for a core with half of them idle, and 388 ms for a network that it did not have. We traced one builder with its own server behind a delay line ([`results/view-build/`](results/view-build/)), and found this, in ms since its fork opened:

| Until | Before | After |
|---|---|---|
| The first write has run | 295 | 126 |
| The last keys have come | 263 | 341 |
| The roots | 534 | 556 |

All processes shared four busy cores there, so the trace shows the order and not the gain. Its findings:

| Seen | Cause | Now |
|---|---|---|
| No write ran until every key had come | `dry_run` gives nothing before its last pass | `dry_run_in_parts` |
| 388 ms of "network" | A request's wait behind the one before it was counted | It is timed from that one's response. It was 6 to 21 ms in the runs below |
| 275 ms "for a core" | Each wake-up of a write queued behind all jobs that hash earlier writes. And the bulk threads leave cores idle, [below](#what-stands) | Those jobs go last until they are waited for |
| Every server searched all holders for the whole key list, the origin too | The list overtook its block's announcement, so no server knew that the leaves were coming | On a spread state a list is looked up when a validator first asks |
| A holders' round after the leaves, for keys that the block only reads | It could not know which | It starts with the steps |
| Followers got a commit's 1.8 MB again, level by level | Only voters' entries were abridged | The feed is too. A follower that lacks the steps asks again |

## Parts

| Option | Verdict |
|---|---|
| A scratch copy for each level of dependence, each following the last through the block | Not built. A busy account that is a recipient before it is known as a sender gets a false value, and so names false recipients from then on |
| A window that slides over the block | Not built: its first pass sees stale values of busy accounts, and fetches keys that nothing reads |
| No confirming pass: execute for real, and make a dry run after a miss | Not built. One transaction with 500 keys at the third level would cost 500 round trips |
| **One first pass over the whole block. Its keys leave in up to 16 pieces, 4,096 keys at a time, and whatever has come gets the usual passes** | Kept. It runs each transaction as often as before, and fetched under 1% more keys |

A key that the first pass has missed stays absent for it, even once it has come. A client with no server within 10 ms makes one part. `dry_run` is unchanged, so programs gain only by the new call. Python hands the Rust client spans of transactions, and TypeScript has its own copy. **Neither was timed.**

## On one quiet machine

The commits before and after, in turn, with no IFMA. One builder shared four cores with its server, round trips were 2.8 ms, and the holders' replies were capped at 100 MB/s. Each figure is a run's median.

| ms | Build | Commit | Slot | Sent, MB |
|---|---|---|---|---|
| 8,000 before | 768; 722; 702 | 71; 37; 36 | 1,750; 1,531; 1,527 | 183; 171; 180 |
| After | **615; 530; 532** | 26; 28; 26 | 1,399; 1,259; 1,226 | 153; 151; 149 |
| 1,000 before | 141; 138; 130 | 22; 20; 20 | 348; 326; 318 | 26; 26; 25 |
| After | 131; 125; 134 | 20; 19; 19 | 306; 299; 318 | 22; 22; 22 |

## Each change, on 113 machines

The question was what each gains where builders have their own four cores, and whether 200 ms slots then fit. There were 39 holders, 3 voters, 4 validators' servers, 6 builders and 60 validators, with 125 million leaves, so **no holder read a disk.** Variants took turns slot by slot, 7 slots each, and no answer was wrong. Two builders had up to 40% of their time stolen. The noise is about 40 ms of a build and more of a slot.

| 8,000 skewed, medians | Build, all builders | Quorum | Commit | Slot | Sent, MB |
|---|---|---|---|---|---|
| All as before | 450 | 237 | 79 | 972 | 619 |
| All new | 489 | 252 | 50 | 821 | 540 |
| No parts, and the unwritten keys late | 455 | 240 | 39 | 897 | 568 |
| Jobs in one queue, lists at once, 10,000 keys in flight | 433 | 273 | 41 | 946 | 604 |
| 2,048 keys in flight, and whole feeds | 446 | 276 | 75 | 948 | 633 |
| All new, and bulk work takes every core | **372** | 277 | 43 | 891 | 533 |

- **The abridged feed takes the commit from 77 to 43 ms.**
- **Parts gained nothing here. Wrong guess: that these builders wait for holders.** With warm holders a whole fetch takes under 190 ms, and the build is bound by its four cores. At the full peak the fetch took about 540 ms, by subtraction, and that is what the capped run imitates. It has yet to be shown there.
- The order of jobs moves about 55 ms from the wait for a core to hashing, and gains no time by itself.
- Late look-ups save bytes and CPU. Neither they nor the early round show in the quorum at this size.

| Before → after, in turn | Slots each | Build, all builders | Commit | Slot | Sent, MB |
|---|---|---|---|---|---|
| 1,000 | 15 | 100 → 92 | 21 → 18 | 272 → 232 | 73 → 55 |
| 48,000 | 3 | **2,752 → 1,994** | 243 → 326 | 5,111 → **8,536** | 3,631 → 2,821 |
| Skew 0, a tenth divergent | 4 | 465 → 451 | 124 → 41 | 2,534 → 1,971 | 1,075 → 844 |
| Ascending keys | 4 | 447 → 348 | 49 → 31 | 786 → 679 | 553 → 353 |

At 48,000 all three new slots drew one of the two stolen builders, which took 2.8 to 7.9 s with the changes and 5.7 to 11.9 without. Their forks had only two timed requests, which was not traced.
The runs with `ahead=2` and with verifying validators were cut off before their audits. The first took 1.31 to 1.54 s before and 1.15 to 1.47 after. The second made only two slots, of 2.3 and 2.1 s. Blocks whose size jumps were not run.

## 200 ms slots still miss

On the clock, 78 of 80 were missed, and 62 committed. Back to back, a slot's medians are 104 ms to build, 4 to publish, 10 for the proposal, 72 to the quorum, 18 to commit and 14 until all can fork. Two quiet builders took 63 and 79 ms, and the others 120 and 186.

| In series | Round trips | Syncs | Timers and polls |
|---|---|---|---|
| Build | 2 or 3 to holders; 4 to its own server | | None |
| Publish to the quorum | The block's opening; then 1.5 for the values and the roots. The holders' round is now beside it | | 5 ms between asks, only if the list is late |
| Commit | 3.5 through the leader, and half for each level of followers | 2 | None |

No timer is in series. The second sync is the note that an entry is [chosen](../docs/reference/internals.md#going-on-without-lost-voters), which stays. What is left is CPU on stolen machines, and 40 ms for the block to open.

## The bytes

The full peak's 3.7 GB a slot, by arithmetic from the records' sizes:

| GB | What | Now |
|---|---|---|
| 0.65 | Holders' replies to 30 builders, 800 to 930 bytes a key. At two billion leaves a list's paths hardly overlap | The same |
| 0.4 | Their queries, 37 bytes to each of 13 holders | The same |
| Up to 0.8 | Key lists that 32 servers looked up | Gone |
| 0.35 and 0.15 | Keys and values for 400 validators | The same |
| 0.1 | Commits' steps to followers | Gone |
| The rest | Layers | Not ours |

Measured, the bytes fell to between 0.64 and 0.87. **The target of 0.6 is missed.** Sending holders 9 bytes of each key would save 0.25 GB, but costs a round where keys share prefixes. Salted fingerprints for validators would save 0.2, and need another cache in each client. Neither was built.

## What stands

1. **Bulk work leaves cores idle on a builder's own server.** It takes only those that were idle at one instant. With all of them, and with helpers always on, every builder was quicker, by a fifth at the median. That is now the rule for [a fork that has a server to itself](a-server-to-itself.md).
2. Half of a builder's CPU is not hashing, and no function has over 2% of it.
3. The late parts of a list of over 70,000 transfers were not reproduced. A server now keeps each part as it comes, before any look-up.
