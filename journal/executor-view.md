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
the second pass, each wrong guess in an account's chain would cost a pass, and after 8 passes a round trip.

## Choices in the view

- **`insert` checks nothing locally.** Refusing a duplicate that happens to be cached would make the result depend on the cache, and so on
  a proposal's key list. Reading first would cost a round trip. So only the server decides, and its refusal ends the view.
- **Checkpoints never reach the server.** Only items that no checkpoint can revert are sent, so validators send equal writes whatever was
  reverted, and share a trail. Roots under an open checkpoint send the rest inside a checkpoint of their own.
- **Misses name the block, not the fork.** A replayable fork's calls do not overlap, so a miss would wait behind a write. That was wrong once
  the base left the window: `chaos` found `block_pruned` on a live view. Those misses now go to the fork.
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
Waiting for that upload missed 669 digests in 4 slots, against 486 without, so it was removed. It was not tried on a quiet machine. The likely
cure is for `publish` to make the proposer's writes known on the other servers, which is not built.
