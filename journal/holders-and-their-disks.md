# What does a round wait for at a holder with a disk?

At 2 billion leaves and the full peak, [a round spent 2 ms at its slowest holder](where-the-time-goes.md), whose median read took 0.36 ms. Holders were 20% busy, and their hosts stole 8% of their time, so each wake-up could cost more than the work behind it. A fifth of the holders averaged 2 to 98 ms a read: 15 of the 49 that were folding, and 9 of the other 68.

Neither change below has been run on separate machines.

## Three threads for one read

A direct read woke the `disk` thread, which woke the asking one. A batch of over 16 reads first woke a third thread to submit it. One batch in 32 went through the page cache on such a thread, and a round of 13 holders met one of those a third of the time.

Each `answers` thread now has a queue of its own, whose event file is in its `epoll`. It submits up to 96 reads itself. The batch for the page cache is read directly like the others, and then again in the background, which costs 3% more reads.

Batches of random pages from a cold file, on a virtual disk and a machine with a load of 65 to 75. The two kinds of queue took turns batch by batch, 1,500 times each. µs, shared → own, in three runs:

| Pages | Mean | p92, which stands for the slowest of 13 |
|---|---|---|
| 4 | 438 → 335; 343 → 252; 267 → 227 | 848 → 468; 543 → 366; 353 → 325 |
| 12 | 566 → 463; 487 → 408; 449 → 382 | 875 → 605; 699 → 553; 557 → 498 |
| 30 | 927 → 776; 893 → 731; 869 → 694 | 1,284 → 924; 1,158 → 899; 1,015 → 816 |

At 12 pages that is 0.06 to 0.27 ms a round, or 35 to 160 ms of a slot's two chains. The change to the cached batch, alone, is within the noise: p92 went from 553 and 498 to 503 and 445 at 12 pages, and from 899 and 816 to 837 and 1,164 at 30.

What is left is the device: about 17 µs for each further page here. Large rounds and fork servers still use the shared queue, whose thread wakes once for many reads.

## Folds and scrubs did not give way

[A holder never counted as busy](bugs/holders-never-gave-way.md), so its folds kept 1,024 pages in the disk's queue. They now keep 32 while messages come.

A script folded 8,000 random pages beside a reader of single pages. That disk is quick, and idle it gave a mean of 0.24 ms and a p99 of 2.1:

| Pages at once | The fold, s | A read's mean / p99 / worst, ms |
|---|---|---|
| 1,024 | 0.3 | 0.64 / 4.3 / 18 |
| **32** | 0.25 | 0.46 / 2.9 / 6 |
| 32, and resting half of the time | 0.4 | 0.33 / 2.3 / 9 |
| 8, likewise | 0.7 | 0.20 / 0.8 / 3 |

Resting was not taken. It helps most on a slow disk, where it would also make a fold outlast its period, and the fork servers must keep the layers meanwhile. A fold's syncs and its merges of the key index are not paced.

The scrub read 8 MB/s, as much as the peak load, and with the audit took 17% of a holder's CPU. Both now go at a quarter while messages come. The script showed no effect of a scrub on reads, so that gain is in CPU, and a pass over 25 GB takes 3.5 hours under load in place of 50 minutes.

**Not tried:** avoiding a holder while it folds. Each reply already says so, in `started` and `folded`.
