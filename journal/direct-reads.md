# Reading past the page cache

## Problem

A cold read cost 46 µs of CPU against 24 in a bare loop ([cold-base.md](cold-base.md)). Each leaf's page was put in the page cache, read once or twice, and evicted again, and on its way it pushed out the layers.
Each small batch also went to a blocking thread and back. An earlier bare loop had found no method cheaper, but it left those two costs out.

## In a bare loop

408 bytes from random places of a 3 GB file, none cached, on a busy machine. Two runs, in µs of the process's CPU a read. Evicting the pages again adds at least 1 to the first two rows.

| | 16 threads, 5 at a time | 4 threads, 54 at a time |
|---|---|---|
| `fadvise`, `pread` | 15.8, 14.0 | 12.7, 11.5 |
| `io_uring`, through the page cache | 15.9, 13.5 | 23.7, 16.6 |
| The same with `RWF_DONTCACHE` | 25.0, 23.9 | 14.8, 25.5 |
| `io_uring`, direct, whole pages | 10.4, 8.7 | 25.5, 11.3 |
| The same, only the sectors | 9.9, 7.5 | 11.1, 21.0 |

So direct reads save a third for small batches, and sectors little more. With large batches `io_uring` woke its thread for every two to five results.
The kernel's older asynchronous I/O was built in its place: one thread can take all results, and containers allow it.

## What was built

| Part | Why |
|---|---|
| The newest 256 MiB of pages are kept, from the start of their reads | A write reads its page to find the leaf, again to hash it, and a publication a third time. With 1 GB a lone server read a fifth less, mostly for its own proof, at the same CPU |
| `mincore` is still asked first | What the page cache holds stays there, so it gives as many hits as before |
| One batch in 32 goes through the page cache | Popular pages would otherwise never enter it. Skewed keys were not run again |
| A fork's thread submits up to 16 reads itself, while at most 128 are in flight | More would pass its slice, or sleep on a full queue |
| Any failure is read again in the old way | That covers a forbidden call, a file's last page, and a fold that holds the file's lock |

A write drops its pages from those that are kept. Every record is still checked against its page's age at each use, so a kept page is trusted no more than the disk.

## On one server

An 8-core virtual machine of its own, 150 million leaves, and 3.7 to 4.3 GB of the base in memory. 3 builders and 34 validators ran on the same machine, one slot after another, and each layer was folded at once.
Each figure is a run of five slots, in mixed order, from a build without link-time optimisation. No answer was wrong.

| | Slot p50, s | Server's CPU a slot, s | Kernel's own threads, s | Reads, thousands | Major faults on workers |
|---|---|---|---|---|---|
| Before | 3.49, 3.33 | 16.9, 16.0 | 1.3, 1.4 | 163, 166 | 44, 6 |
| A [short queue for the fold](batched-folds.md#an-even-rate-and-a-short-queue), also in the rows below | 3.31, 3.23 | 16.2, 16.0 | 1.2, 1.3 | 163, 163 | 10, 13 |
| Direct for reads, and the page cache for writes | 3.02 | 15.4 | 1.1 | 167 | 4 |
| Direct for all | 3.31, 3.07, 3.12 | 15.7, 15.1, 15.1 | 0.7, 0.6, 0.7 | 159, 162, 164 | 0, 0, 1 |
| **The same, with no reading ahead** | 2.98 | 14.1 | 0.6 | 151 | 1 |
| In memory | 1.60 | 8.7 | 0 | 0 | 0 |

Direct reads save 9% of the CPU with the kernel's threads, and a cold slot went from 1.9 times the CPU in memory to 1.6. That last step rests on one run. Reading ahead searched the index a second time and read pages
that layers had replaced, so it is now done only for a request with several writes. Using the page cache for writes needs no pages of our own and was nearly as good, but it goes on evicting the layers.

**Wrong guess:** that the hand-off between threads was most of the excess. Halving the switches saved about 4%. And where another process did the evicting, so that the server paid nothing for it, direct reads gained nothing that could be told from noise.

## Where the process's memory goes

A temporary allocator kept a backtrace for every MiB, under 3 builders and 40 validators on the clock. The process had 2.2 GB, of which 0.6 to 0.7 were live: 130 MB of latest writers, 60 of the hash cache's table,
100 to 170 of overlays, 50 of the proof's rows, and nothing else above 50. So no part of the program grows. The rest is the allocator's.

| Allocator | Peak, GB, one run each |
|---|---|
| As shipped | 2.19 |
| Freed memory goes back after 1 s | 1.85 |
| No huge pages | 1.88 |
| Both | 1.72 |
| No huge pages, and no delay | 1.13 |

On the server above, the last setting took the process from 2.27 GB to 1.49 and saved 7% of the reads, but cost 1 s of CPU a slot. So a server takes it only once the machine has less than half of the process's size left,
which is where the layers began to thrash in earlier runs. No run has reached that point since.

## Fewer reads

| Idea | |
|---|---|
| Run a publication on the proposer's multiproof, as a spread base does | By arithmetic it trades 27,000 reads, or 0.3 s of CPU, for 0.3 s of hashing and about 18 MB of network, on each server. Not built |
| Keep the proposer's pages for the fold | That comes a window later, and a page takes four times the memory of its change |

## The major faults that are left

With layers paged out by force, nearly all faults on workers were in a layer's record that `mincore` had called cached up to 2 s before. Linking a block of the default size faults on a blocking thread, and so holds up no fork.
On one of twelve servers about 15 faults a slot were left on the runtime's threads, nearly all in pages of the key index, and two other servers had several hundred on all kinds of threads. Neither was traced further.
