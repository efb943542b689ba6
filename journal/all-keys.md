# A copy of all keys on the servers that take clients

**Deleted in `cfb11bc`,** for [one round to every holder](one-round.md). Its parent has the code.

## Problem

With 2 billion leaves in a spread base a slot took 8 s, and its 592 requests in a row left no room for a second round to the holders.
A builder's write needed two: one to the key's index, and one to the leaf that the index named.

## What a round is made of

A bare TCP ping-pong between 13 four-core machines, in ms at p50 / p90 / p99:

| | |
|---|---|
| One peer | 1.6 / 2.2 / 2.8. Pairs are steadily at either 1.3 or 1.8 |
| The last of 4; of 9 | 2.1 / 2.7 / 3.5; 2.3 / 2.7 / 3.4 |
| The last of 4, with every core spinning | 1.9 / 4.9 / 9.3, and no better with the spinners at nice 19 or `SCHED_IDLE` |
| A cold 4 KiB read | 0.06 / 0.08 / 0.11 |

From those samples, always asking the nearest of three copies would save 0.3 ms a round, and asking two at once 0.4 to 0.5 ms. Neither was built.
Lowering the priority of our hashing threads would gain nothing.

## Options

| Design | Verdict |
|---|---|
| Fetch the low leaf after the write is acknowledged | On paper. 45% of requests read a path of an indexed tree, and need it at once |
| A map of 1.4 bytes a leaf from keys to parts, on every server | On paper. It would stay in memory, but needs a new index on both sides. Still the best idea that is left |
| One extra index of all keys | On paper. No holder could give it to a new server |
| A copy of each part's indexes, for the indexed trees only: 5.4 bytes a leaf (`8fdcf30`) | 19% of requests still took two rounds, to find a note |
| **A copy of each part's indexes, for all trees: 10 bytes a leaf** (`7820a4d`) | Kept. Every request takes one round, and the code has no special case |

A part's keys are a `Part` without records, so folding, fetching, the scrub and repair are the holders' code. They fold as far as the server's own views allow. At first they waited
for the other servers' permits as parts do, and a test hung: servers without parts never hear from each other.

## Measured

One copy of 2 billion leaves on 11 four-core holders, and six four-core servers for the clients. Each row has two to five slots, and the machines' speed drifted by more than most of
the differences, so only the large ones mean anything. Unless it says otherwise there are 6 builders and 80 validators.

| | Build, s | Slot p50, s |
|---|---|---|
| Indexed trees only, with 10 builders and 133 validators | 2.8 to 3.4 | 7.0 |
| The same with no ration on messages | 3.6 to 3.9 | 10.3 |
| All trees, and a write's keys fetched with its reads | 3.8 to 4.3 | 8.5 |
| Later: cold reads queued on up to four threads (`efe9447`), no ration, smaller pieces of hashing | 2.9 to 3.5 | 7.0 |
| That, with the generator on the servers' machines | 2.6 to 3.3 | 6.5 |
| The generator there, but one thread, the ration and the usual pieces | 2.1 to 3.1 | 6.0 |
| A ration of 3, and previews in runs of 1,024 steps; or all at once, with one thread for peers | 3.2; 2.5 to 3.3 | 7.0; 6.9 |

Timers inside one server, as means:

| | Indexed trees only | All trees |
|---|---|---|
| A builder's search of its own keys | 0.5 ms | 1.9 to 2.6 ms, on one thread or four |
| Its round | 5.9 ms | 5.4 to 6.0 ms |
| Its whole request | 9.8 ms | 9.4 to 11 ms |
| A validator's search; its round | 0.1 to 0.4; 6.7 ms | 0.5 to 1.1; 4.8 to 6.7 ms |

So on 16 GiB the two came out about level: what the second round had cost went into cold searches. We kept all trees for the simpler code and for machines that can hold them. The four threads were removed.

At full size it gave 7.6 s against 8.0 s for `--whole-keys` on another day, with 30 more servers. With 8-core servers and the keys on a RAM disk it gave 8.1 s in a rehearsal, and 7.0 s once
the clients had machines of their own; there 8 of 10 slots committed within 6 s ([figures-0.1.0.md](figures-0.1.0.md#the-whole-network-on-998-machines)). **The two designs were never run on the same machines at the same time.**
`--whole-keys` stays, for a state whose keys fit no one machine.

**Elsewhere it costs nothing that we could see.** On one idle 32-core machine with 8 million leaves, `cf5c1bb` and `0fa60dd` ran in turn, three times each, with blocks of 2,000 transactions,
12 builders and 120 validators. The first run of the older commit shared its host. Each run's median slot, in ms:

| | Before | After |
|---|---|---|
| A whole base | 928, 836, 762 | 811, 801, 765 |
| With skewed, clustered keys, jitter and a fifth diverging | 1,013, 879, 874 | 907, 868, 902 |
| `--parts 5` | 1,185, 1,140, 1,167 | 1,132, 1,089, 1,146 |
| With skewed, ascending keys and reverts | 921, 827, 841 | 848, 810, 823 |
| With `pipeline = 0` | 1,221, 1,081, 1,108 | 1,137, 1,089, 1,099 |

## Wrong guesses

- **That a round costs 3.5 ms, so that the slot would take 4.7 s.** Under load it costs 5 to 6, twice the bare network's. One message takes 3 to 3.5 ms, and a round waits for the last of 11.
  We did not find where the rest goes. The holders answer in 0.3 ms and are 88% idle.
- **That an index which fits in memory is warm.** These machines evict idle pages, and each of an index's 2.7 million pages is read about once in five minutes.
  Queueing a cold read costs about 30 µs of CPU there.
- **That keys on a RAM disk would take a second off the slot.** In the rehearsal the servers were 78% idle and a build still took 3.6 s.
- **That clients beside their servers would save 1.4 s.** Most of the slots then committed in time, but the slot's end did not move: it waits for the slowest two servers, and for 33 holders to fetch the layer.

## What else it took

- Holders have no fork to adopt a block from. Down the relay tree each would wait for a parent that was fetching too, so they ask the servers that take clients (`13e03da`). We did not measure the tree.
- Two builders landed on one four-core server while its neighbour had none, since half of its cores looked idle. A builder now first asks all eight candidates for four idle cores.
- Fetching 20 GB of keys ran at 33 MB/s. The donor read its scattered mapping a page at a time; with `b66c134` it is 45 MB/s, so that was not the main cause.
- `found` was killed for memory on one of 24 machines. It held a batch of every part's keys on each thread. With fewer batches at a time it needs 3 GB in place of 10, and 111 s
  in place of 44 on 8 cores, which is still less than the holders take.
