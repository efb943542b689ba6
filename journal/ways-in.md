# The same work by each way in

## Method

Eighteen kinds of work, with 7 items and with 13,001, went through `run` on a temporary store, `run` on a one-server cluster, which is the Rust client, and the TypeScript client. Each was pipelined as far as it allows, and the last
answers were compared. None had been tuned to. One run each on a release build, at a load of 70 to 90, so only large ratios count. With 7 items nothing took over 21 ms.

| ms, with n = 13,001 | Embedded | Rust | TypeScript |
|---|---|---|---|
| One write of 3n leaves, and roots | 226 | 225 | 345 |
| The same as n writes | 343 | 375 | 603 |
| n/10 writes, each with roots | 383 | 416 | 474 |
| One slot written n times | 89 | 101 | 287 |
| n nested checkpoints, kept and reverted in turn | 643 | 714 | 1,221 |
| n writes that are tried and reverted | 224 | 315 | 845 |
| n refused writes | 175 | 194 | 573 |
| n/10 inserts with witnesses, one by one | 111 | 113 | 182 |
| n low leaves | 83 | 43 | 217 |
| n paths on a fork | 219 | 193 | 621 |
| **n paths at a block** | 307 | 359 | **3,530** |
| n/10 forks, one after another | 23 | 830 | 2,091 |
| n/100 blocks of one transaction | 1,478 | 1,496 | 1,604 |

## The worst gap

TypeScript gathers the calls of one turn into a request, but each view did so for itself. The manual writes `client.at(block).path(...)`, and in a loop that made a view and a call for each read.
The client now gives out the same view for a block or proposal within a turn. That row then took 1,177 ms beside Rust's 396, and the server's CPU fell from 1,020 to 420 ms. What is left is the ratio of the other reads, and includes turning each path into hex.

## Aztec

`clients/aztec-socket/time.mjs`, one round for each size, at a load of 100 to 370:

| | Aztec's server | Embedded | Three voters |
|---|---|---|---|
| Syncing 37 padded transactions, ms | 119 | 42 | 61 |
| Syncing 3,001 | 5,497 | 424 | 365 |

A block as 400 writes and 4,000 reads on 2 million leaves took `@aztec/world-state` 4.1.2 15.9 s of CPU on one thread, at its best settings. Straight afterwards, `forkwood timings aztec` took 0.98 s for a one-core server and its client. Each is the median of three.
That is **16 times less, against a target of 25: missed.** The target allows 0.64 s. The block needs about 500,000 hashes, and on that full machine one took 1,500 ns, so hashing alone was 0.75 s. Whether an idle core meets the target was not measured.
