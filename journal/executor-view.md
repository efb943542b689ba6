# Execution beside the client

## The problem

A builder that reads a balance before it writes it made about 10 round trips a transaction: 76 transactions a second with 1 ms added,
where a block needs 4,000. No server can answer 30,000 dependent reads within a slot. A fork's base never changes and only its client
writes to it, so the client can keep both with no invalidation.

All figures below are of `forkwood bench --set execution=transfers` with 8,000 transactions and 3 million leaves, on loopback, on a 32-core
machine whose load from other work was 40 to 80. So the counts are exact, CPU times are rough, and wall times say little. Each is one run.

## How to find a block's keys

| Builder | Round trips, uniform accounts | With Zipf 1 |
|---|---|---|
| No prefetching | 31,412 | 24,665 |
| Each transaction run dry by itself against the base, all misses fetched together | 85 | 2,052 |
| **All transactions run dry in order, a miss reading as absent; repeated until none misses** | **2** | **2** |

The plan was the second row, as concurrent tasks. It was measured by clearing the scratch overlay between transactions. It fails for busy
accounts: the second transfer from an account reads another value than the first, so it names another recipient, and nothing has fetched that.
In order, one pass follows an account's whole chain. It also needs no tasks or waking.

The price is that the executor sees false values in a dry run, and runs three times more. Aborting a transaction at its first miss would avoid
the false values, but its writes would be missing, and the chain would break there (reasoned, not run).

**What the workload flatters.** A transfer's control flow depends on its sender's value only. If it depended on a value that is first read in
the second pass, each wrong guess in an account's chain would cost a pass, and a round trip once [the passes stop](large-and-deep-blocks-in-views.md).

## Choices in the view

- **`insert` checks nothing locally.** Refusing a duplicate that happens to be cached would make the result depend on the cache, and so on
  a proposal's key list. Reading first would cost a round trip. So only the server decides, and its refusal ends the view.
- **A checkpoint reaches the server only when a call needs it there.** Otherwise only items that no checkpoint can revert are sent, so validators send equal
  writes whatever was reverted, and share a trail. At first, roots under an open checkpoint sent the rest inside a checkpoint of their own, and reverted it. For
  Aztec's callers, who read after nearly every write, that would resend a transaction's writes each time.
- **Misses name the block, not the fork.** A replayable fork's calls do not overlap, so a miss would wait behind a write. That was wrong once
  the base left the window: `chaos` found `block_pruned` on a live view. Those misses now go to the fork, and are not cached: the fork may hold a
  write that is reverted later. Asking it for its base's values would be cacheable, but that form makes the keys public.
- **A seal takes effect when it is called.** The block's writes move into the bounded cache at once, and misses wait for the proposal's id. Freezing the view until
  the answer was simpler, but a builder would idle while its block is hashed. Keeping the old base was simpler still, but its memory would grow for ever (both reasoned).
- **Sharing is asked for, not detected.** Caching every batch by its digest would need the audiences that writes have, to keep a builder's
  keys secret. A form that the client picks only for public lists needs none, and an unknown digest is an ordinary answer, with no resending.

## 400 validators at once

| Change | Generator's CPU a slot | Round trips a load | Received by the servers |
|---|---|---|---|
| First version | 19.6 s | 1.9 | 341 MB |
| Keys in arrival order behind a small table, no yield every 128 reads, and the transactions derived once a process (`2159526`) | 11.9 s | 1.7 to 1.85 | 392 to 499 MB |
| The proposer sends its keys to the validators' servers (`cd6f157`) | 11.1 s | 1.00 | 181 MB |
| A request of 4 or more digests waits 30 ms for another client's upload (`dc4636a`) | 11.5 s | 1.00 | 257 MB |

The three parts of the second row were not measured apart. The profile before it was cache misses in the two maps: 400 views took turns
every few microseconds, each with 5 MB of tables.

**Wrong guess: that a short wait for the first validator's keys would do.** The others wait 20 ms, but on busy cores the first validator
takes longer than that to hear that it must send them. Most then sent the list too.

**The same guess again, for writes.** Digests overtake the first validator's upload, so about a third of the validators send the whole block.
Waiting for that upload missed 669 digests in 4 slots, against 486 without, so it was removed. It was not tried on a quiet machine. The cure
was for `publish` to make the proposer's writes known on the other servers ([write-digests.md](write-digests.md)). A view that has loaded a list now names even its first write.

**Wrong guess: that a miss would limit itself,** since the first upload makes the writes known. On five separate servers that did not yet learn writes from a publication, nearly every validator missed
before that upload arrived: 664 MB came in a slot. A late publication would do the same. So a view now asks again every 30 ms, a random number of times up to 6, and the few that give up first upload for the rest.

| Five servers on loopback, 400 validators, a busy machine | Received a slot | Validation p50, s | Build p50, s, as a gauge of the machine |
|---|---|---|---|
| The proposer publishes | 7 MB | 3.1 | 0.97 |
| It does not, and a miss uploads | 462; 344 MB | 1.5; 0.8 | 0.22; 0.12 |
| It does not, and a miss asks again | 163; 128 MB | 2.4; 1.5 | 0.65; 0.32 |

The bytes fall to a third. The times follow the machine's load, and on loopback, where an upload is nearly free, the waiting can only lose. Its gain on a network was not measured.

## The view was bound by memory

A validator took 25 to 27 ms of CPU. In its profile 23% was faulting in fresh pages and 19% was the two maps' look-ups (shares of all the generator's samples, its audit
included). Each key was copied into the cache, the list of reads, the overlay and a write: about 12 MB a view by their sizes, in a process with hundreds of views.

Now no table holds a key. The cache keeps each list and its answer as they arrived, the overlay keeps the writes that the fork's record holds anyway, and a table has 9
bytes a key: a hash and a position. That leaves about 4.5 MB.

| 400 validators and one builder, 8 cores of a busy machine, no link-time optimization, one run each | Generator's CPU a slot | Validation p50 |
|---|---|---|
| Before | 11.1 s | 1,632 ms |
| Tables of positions | 7.3 s | 902 ms |

**Wrong guess: that a table of 300 kB would stay in the core's cache.** A read of the cache still took about 200 ns, half of it waiting for the table's slot. But an execution reads a list in
its order, so the key after the last one read is now tried first.

## The roofline of a slot

One 8-core server of 60 million leaves with six builders, which is a fifth of the workload's, on a separate Zen 5 machine that also ran the generator. 16 slots, `perf` on five of them.

| | CPU | Limit |
|---|---|---|
| A builder's hashes on the server | 0.49 s: about 440,000, at the kernel's rate beside a busy hyperthread | Six on 8 cores take 0.37 s. Blocks differ, so none is shared |
| The rest of a builder on the server | about 0.35 s. No function has over 5%: page faults lead, then reading records, copying, key look-ups | Six take another 0.27 s |
| A builder's client: three dry passes, the real one, and waiting for two fetches | 0.10 s of its chain | Partly beside the others' work on the server |
| A validator on the server | 5 ms of following and no hash | |

On five such servers, on a day when a hash took 1.9 µs under load, hashing alone allowed 0.63 s, and the build took 1.53 s of a slot of 2.29. Validators then took 261 ms on average and the servers received 99 MB, against
450 ms and 664 MB before they knew a publication's writes.

On the one server the build took 0.73 s at p50, with the cores about 88% busy, and every builder finished near the end. They now [end one after another](scheduling.md#long-steps-one-after-another). For the last to reach 0.5 s, all that is not
hashing would have to shrink to a third. The one piece of that which is done twice is the look-up of each key, for its value and again for its write. Keeping the first for the second would save about 5%
of the server's CPU by the profile. It was not built, since a miss may go to another server than the fork's, and the kept answers would be a builder's secret.
