# A validator's ten reads

A profile of version 0.1.0 found 145 allocations and 63 kB of futures in each request of a validator, and a read at 6 µs where it took 2.2 µs in a
batch of a hundred. It estimated that one staged pass over all trees and kinds could save up to 39% of the request.

## Method

A small program with a counting allocator opened a store of 9 million leaves with a full window of 16. On one thread, 100 forks in turn followed
one block in 296 requests, each a write and ten reads of the default mix. The figures are the median CPU time of a request in the store alone, with no
transport. The machine was busy, and single runs differed by 15%, so each pair ran at the same time on one core, and on two copies of the data
that were swapped between runs. Sharing the core makes both a quarter slower than alone.

| Four pairs | Allocations | Bytes | A request, µs | Without its path read, µs |
|---|---|---|---|---|
| The write alone | 9 | 20,700 | 2.5 | |
| Before | 124 | 70,900 | 49.3 to 54.0 | 28.2 to 30.9 |
| **After** | 63 | 43,500 | 45.1 to 47.6 | 25.0 to 28.2 |

Each pair gained 8.5 to 12%. The change has three parts, which were not measured apart:

- Each tree made the futures of all four kinds of read, and moved them twice. Now there is one future for each tree and kind that is asked for.
- A `find` of one key in an indexed tree joins that tree's low-leaf look-up.
- The lists of a look-up stay inline up to four entries.

## The staged pass itself gained nothing that could be measured

It was tried in 45 lines, which were not committed: each look-up paused after it had prefetched its index pages, links or records, and the request's other
look-ups ran their stage before it read them. Four pairs differed by −12.5, +1.4, +3.3 and −4.1%, and without the path by −3.8 to +1.8%. A guess at why: the
profile's time is in the calls that issue the prefetches, which wait for the page tables, and not in the reads after them. The machine has no counters to confirm it.

## One pass after all, with no futures for each kind

The trial above staged the cache misses and kept a future for each tree and kind. A profile of a loaded server then showed that the futures, their lists and the code that they ran through cost more than
the misses. So on a whole base `view/read/staged.rs` now takes all of a request's small reads through three stages: the trails, every tree's key index in one search, and every record in one batch.
It tries only the likeliest candidate of the base and then the window's. A read that this does not prove, and any read after an error, goes to the older batch, which also serves spread bases and the archive.

| Option | |
|---|---|
| Make every read of a block take several trees | Only reasoned. It would leave one path, but remote reads, the archive and proposals each hook in by tree, and large batches of one tree share their way down the links |
| A first pass that only prefetches | The trial above |
| **A short pass for the common case, with the batch behind it** | Chosen. The price is a second walk of the links, of 60 lines. A test holds the two to the same answers |

Measured with the two taking turns slot by slot in one run, as in [scheduling](scheduling.md#each-older-mechanism-alone): 80 validators on an 8-core Zen 5, 24,000 requests a slot.

| Server CPU from publishing to the next slot, s | Batch | Staged pass | Less for a request |
|---|---|---|---|
| First run, 6 or 7 slots each: median; mean | 6.36; 6.21 | 5.70; 5.83 | 16 to 27 µs |
| Second run, 8 slots each | 5.39; 5.45 | 5.10; 5.08 | 12 to 15 µs |

Validation took 1.66 and 1.67 s with the batch, and 1.54 s in both runs with the pass. A request still allocates: about a dozen lists in the pass, and the answers. They were not counted again.

## The roofline, and what is left

Before the pass, a request cost 99 µs on a busy 4-core server with 400 validators, of which about 8 were the builder's and the hashing of shared points. The least figures are arithmetic, for a quiet core.

| | µs | Least | Why |
|---|---|---|---|
| Kernel | 17 | 10 | One `recvfrom` and one `writev`, and a share of an `epoll_wait` |
| Hashing | 16 | 7 | A path in 0.7 of requests is of an old leaf. Inside its group that takes one hash, or in an append-only tree 11 in three dependent rounds, at 5 to 6 µs a round |
| Key index, records, shortcuts, trails | 23 | 8 | About 90 cache misses, most with a miss of the TLB too, overlapped three or four at a time |
| Futures, lists, the allocator, copies, clocks | 25 | 2 | The part that the pass attacks |
| TLS, HTTP/2, codec, session, tokio | 17 | 8 | |
| **All** | **99** | **35** | |

The rest of the profile is flat: outside hashing and cache misses no function has 3%.

## The whole request, again

A second profile, at `2ad9f51`: two servers and the generator on loopback, with 160 validators and one builder, over 237,000 requests. The machine was full, which about doubles every figure.
Samples are sorted by symbol, so the rows are good to a few µs. Those of the store include the one builder's share.

| µs a request | Server | Least, on such a core | Client and generator | |
|---|---|---|---|---|
| Kernel | 29 | 20 | 18 | 1.04 `writev`, 1.04 `recvfrom`, and 0.2 each of `futex` and `epoll_wait` |
| The levels inside a path's group | 14 | 12 | | 1.1 rounds of dependent hashes |
| Records and their checksums | 16 | 8 | | Misses of the cache and the TLB |
| Key index | 9 | 5 | | Three levels, two cells each |
| Following the write, the trail's indexes, the overlay | 12 | 6 | | |
| Allocator and copies | 11 | 2 | 7 | 42 allocations in the server |
| HTTP/2; TLS | 6; 4 | 5; 4 | 6; 3 | |
| Codec, with the client's digest | 5 | 3 | 10 | |
| Session and admission, or the client and the generator's checks | 7 | 2 | 9 | |
| Tokio, clocks, futures and the rest | 20 | 4 | 13 | |
| **All** | **133** | **71** | **66** | Hashing the cuts adds about 14 with 80 validators a server |

The least figures are estimates. No row has a factor to give that would show in the slot, so the change (`0909a44`) removes work that a validator never needed:

- A write that only follows a published block no longer copies the cursors to undo itself, or makes a future for each tree. The copy was 20 changes to reference counts that all validators share.
- A path takes a finished point without entering the code that hashes one.
- The reads take each trail's lock once, and prefetch its index for all their keys.
- A group is hashed with its lists inline.

| | Before | After |
|---|---|---|
| Allocations in the server for each further request | 42 | 29 |
| `writev`; `recvfrom` | 1.04; 1.04 | 1.05; 1.05 |
| CPU of three slots with 100 validators and a builder, s | 15.3; 15.8; 15.2; 15.7; 17.5; 16.8 | 13.7; 14.6; 13.7; 14.9; 15.2; 15.0 |

Allocations were counted with a breakpoint on the allocator, as the difference between 10 and 60 validators. For the CPU two servers ran at once on the same six cores, and swapped their data between pairs. The builds had no LTO.
That is 5 to 13% less, or 17 µs a request, and includes the [changes to publishing](publishing.md#validators-that-arrive-while-it-is-hashed). Without those, two pairs on a full machine gave 9 and 21%. The four parts were not measured apart.

**Reads still allocate.** A path's answer, a `find`'s values and its answer are lists in the public types, and a path has one more for its group's leaves and one for each round of hashes. That is about 6 of the 29.

| Not built | Why |
|---|---|
| Sharing vector lanes between a request's paths in different trees | By arithmetic it takes the rounds from 1.11 to 0.99 |
| Sharing them between requests | Up to 11 µs, but each request would wait for others, and a slot is bound by latency |
| Remembering where a known write ends on a published trail | Comparing its steps takes 2 to 3 µs, and this would be one more index |
| A runtime for each core, without wake-ups between them | Those are 0.2 a request already, and builders need work stealing |
