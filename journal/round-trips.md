# A distant slot's round trips

## The problem

An independent model tester put a builder and a validator 150 ms from the servers. A slot of 8,000 transfers made 27 round trips in Rust and 33 in TypeScript, and the generator's made 21 to 25.

**The roofline** is six: two levels of reads, `publish`, `load`, `roots` and the commit, each of which needs the answer before it. The builder sends 4.0 MB (keys 1.0, writes 2.0, the published keys 1.0), and
each side receives 0.47 MB. At 150 ms and 50 Mbit/s that is 0.90 s and 0.80 s, so the link must add 1.7 s, less what hashing overlaps.

| Round trips of | Rust, before | TypeScript, before | What the extra ones were | Now |
|---|---|---|---|---|
| The builder's open | 1 | 1 | Waiting for a header that it had | 0 |
| The dry run | 6 | 4 | The window | 2 |
| Writes and `publish` | 10 | 10 | The window. In Rust also the first write alone, and one batch at a time | 1 |
| The validator's open | 1 | 1 | As the builder's | 0 |
| `load` | 6 | 3 to 7 | The list had not arrived, so it was uploaded. The window | 1 |
| `roots` | 2 | 8 or 9 | In Rust one batch at a time. In TypeScript the block's upload, through the window | 1 |
| The commit | 1 | 1 | | 1 |

These are each step's time at a round trip of 400 ms, less its work. The generator now makes eight, as its workload has two more: a builder forks whatever is the tip, and has its roots before it publishes.

## The window

Only the last was built.

| Option | Why not |
|---|---|
| A fixed 4 MiB | A client takes silence for death, and during an upload it hears only window updates. At 128 kB/s those would come every 11 s. Nearby clients would fill a small server's memory for no gain |
| A setting | Each user would have to find it, at both ends |
| Sized by the round trip alone | It is wrong for a link that is both far and slow |
| Reserving each window in the account | 400 idle validators would hold 1.6 GB |
| **Three times the most that one round trip has brought** | |

A server still charges bytes as they arrive, so its bound on memory is the same. It narrows the windows when all streams together could fill half of the free room, so that an honest client is slowed and not reset.
Each end measures for itself, so a stock gRPC client's uploads gain too (reasoned, not run).

## The rest

- **Opening.** The plan was to put the first request behind `open` on the fork's stream. But a server may refuse to open, and the client would then have to take requests back. A view's first requests only read the base, so they go
  as `Read` calls beside the opening, in the same round trip. It needs the header from the caller, and so is a new call, `at`: `open` promises a header and a pinned block when it returns.
- **Overlapping writes.** Sending each write at once would turn a validator's few requests into 24. So writes still gather while a batch is in flight, and only a call that waits takes them along at once.
- **Key lists** go to one server, which passes them on. They could have travelled with the publication, but a proposer that seals publishes no fork. The answer has no values, which saves 0.47 MB for each server.
- **Placement.** A builder offered its fork up to 22 times in search of idle cores. It now spends at most 100 ms of round trips on refusals. This was not measured, as the runs had one builder.

## Measured

Three voters with a million leaves, one builder, and one validator (four in the generator). Six such clusters ran at once, on five cores each of a separate machine. Seconds a slot, as the median of 3 to 5 slots, in three runs.
TypeScript's validator still uploaded the block.

| | 150 ms and 50 Mbit/s, before | Now | 400 ms, now | No delay, before | Now |
|---|---|---|---|---|---|
| The generator | 4.73; 4.74; 4.71 | 2.51; 2.41; 2.39 | 3.66; 3.60; 3.62 | 2.05; 1.98; 1.74 | 2.17; 1.68; 1.77 |
| Rust | 4.98; 5.19; 4.90 | 2.70; 2.75; 2.51 | 2.96; 2.91; 2.79 | 2.18; 1.91; 1.87 | 2.21; 1.85; 1.89 |
| TypeScript | 7.18; 6.85; 7.12 | 3.40; 2.95; 3.07 | 3.63; 3.70; 3.79 | 3.01; 2.20; 2.07 | 2.90; 2.68; 2.38 |

With no delay those clusters were short of cores, which flatters the difference. Alone on 32 cores, in one run:

| No delay | Before | Now |
|---|---|---|
| The generator; Rust; TypeScript | 0.42; 0.54; 1.07 s | 0.44; 0.50; 1.06 s |
| Skewed transfers, 6 builders and 200 validators | 0.78 s | 0.71 s |
| The default workload, 6 builders and 80 validators | 1.91 s | 2.07 s |
| Small reads beside 8 bulk writers, p50; p99 | 1.6; 5.9 ms | 1.4; 5.7 ms |

Against these the link adds 1.9 to 2.3 s. The default workload's 9% is from one pair, and has not been shown to be noise. Of the changes, it meets only the window and the placement.

What each change gains, in seconds a slot at 400 ms. This is one run with 22 clusters on the machine, so a second either way means nothing. Blanks were lost to a full disk, or do not apply.

| | The generator | Rust | TypeScript |
|---|---|---|---|
| None | 8.4 | 11.2 | 12.5 |
| Only the window | 5.1 | 4.8 | 4.4 |
| Only key lists | 9.8 | | 12.3 |
| Only overlapping writes | 7.7 | 9.7 | |
| Only `at` | 9.2 | 9.7 | 11.6 |
| The window and key lists | 5.0 | 4.4 | |
| Those and overlapping writes | 4.2 | | |
| All | 3.7 | | |

## What it costs, and what is left

- A fork that must wait for memory keeps 384 KiB of its responses for a resume. A distant client may now have more than that on its way, and loses the fork if its connection breaks just then. A view rebuilds. Keeping more could close a circle of waits. This was [fixed later](bugs/brief-cut-loses-distant-fork.md).
- A bulk upload can now fill a distant client's link, so that client's own small requests queue behind it. This was not measured.
- The builder sends its keys twice. Naming the dry run's lists would save 0.16 s at 50 Mbit/s, but a server would have to keep a builder's secret reads.
- The relays have no slow start. Real TCP starts again after a pause, unless `net.ipv4.tcp_slow_start_after_idle` is 0, and that would add several round trips to each burst (reasoned).
