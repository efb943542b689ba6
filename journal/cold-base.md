# A base larger than memory

## Problem

With a base of four times the page cache, five servers took 16 s and 272 s of CPU a slot, against 4.1 s and 90 s in memory. Neither the disks nor the cores were full.
That is 80 µs of CPU for each of 2.2 million reads.

## The roofline

| | |
|---|---|
| Reads | A builder changes 24,000 old groups, at 1.12 pages each, and any fork reads about 1,900 old leaves. With 30 builders and 400 validators, 1.7 million by arithmetic. Five times the measured load made 2.1 million, folds and the scrub included |
| Dependent reads a request | Two: the write's low leaves, then the reads. One would do, since neither depends on the other |
| CPU a read | 9 to 12 µs in a bare loop, by any method ([fresh-pages.md](fresh-pages.md)), without eviction |

So the choice of system call hardly matters, and 70 of the 80 µs were around it. A profile showed a million switches of thread for a million pages: each small batch went to a thread that may
block, and back. Page faults and `mincore` came next.

## Copying cold leaves, and yielding

Once more than one read in twenty of a file of leaves misses the cache, it is read with `preadv2(RWF_NOWAIT)`, which queues the read and returns. The fork yields, tries again, and only
then goes to a blocking thread. No page is mapped, so none faults and none must be unmapped when it is evicted. The same count takes the file back to its mapping.

14 million leaves, 4 builders and 60 validators for six slots, while another process evicted all leaves every 1.5 s. One run each, on a busy machine:

| | CPU, s | Switches | Major faults |
|---|---|---|---|
| In memory, two runs | 28, 38 | 32,000 | 0 |
| Mapped | 104 | 1,050,000 | 49,000 |
| Copied, with no yield | 79 | 870,000 | 4,100 |
| With 2 yields | 57 | 140,000 | 3,900 |
| **With 8** | 57 | 94,000 | 4,400 |

`io_uring` was tried only in the bare loop. It could save the last switches and submit a batch with one call, but it would be a second path, since containers often forbid it.

## Locking the index

**Wrong guess:** that the kernel would keep the mapped index once the leaves were no longer mapped. Under real pressure it did not. One 8-core server on a quiet machine, 6 builders and 80 validators,
60 million leaves; cold, with 1.6 to 2 GB of page cache. Medians and ranges of three runs:

| | Slot p50, s | CPU a slot, s | Read p99, ms | Major faults a slot |
|---|---|---|---|---|
| Format 1 (`e12e3d5`), in memory | 3.62 (3.62 to 3.72) | 27.0 (26.7 to 27.4) | 19 | 0 |
| Format 1, cold | 8.5 (7.7 to 9.5) | 55.6 (51.6 to 61.4) | 101 | 48,000 |
| Format 2 (`88401ac`), in memory | 3.28 (3.23 to 3.30) | 24.1 (24.1 to 24.7) | 18 | 0 |
| Format 2, cold, copied | 6.1 (5.9 to 6.2) | 43.0 (42.4 to 44.5) | 45 | 28,000 |
| **The same, with the index and `.nodes` locked** | 4.8 (4.8 to 5.1) | 35.3 (35.3 to 37.5) | 22 | 860 |

Another process did the locking in that run, always after the run without it. The server now does it itself, with `MLOCK_ONFAULT`, and that was checked only by `VmLck`. Locked memory cannot be
reclaimed for forks, so it has a budget of its own in the server's account.

The first and third rows are also the cost of format 2 in memory: the page checks and the stored hashes together take 11% less CPU. They were not measured apart.

## Folds: not halved

A block wrote 220 MB in both formats, with 75,000 and 60,000 writing calls of all kinds. The rest is arithmetic, at 150 million leaves:

| | Leaves | `.nodes` | MB a block |
|---|---|---|---|
| A layer at a time | 27,000 pages | 26,000 | 216 |
| 4 at a time | 27,000 | 12,000 | 158 |
| 16 at a time | 26,500 | 3,100 | 122 |

The leaves alone are half, so no store that overwrites pages in place gets below it. Waiting for 16 layers comes near, but puts a whole slot's worth of disk operations into one slot in
sixteen, to save 5% of them, and saves little at 2 billion leaves, where the layers share few pages. It was not built. Upper levels in memory with a redo log would save those 26,000 pages at any size.

**Giving way** did nothing. A C program wrote 40,000 scattered pages and synced, beside a reader. Flushing every 32, 128 or 1,024 pages left the reader's p99 at 1.7 to 2.7 ms, against 1.7
with one sync at the end. The disk was shared and busy, so a quiet one may differ.

## Not done

- A request's reads are not sent with its write's. That would save one wait for the disk, of about 0.2 ms, and would need each record to be located twice.
- A mapped page that is evicted within 2 s of being seen in memory still blocks its thread. Those are the 860 faults.
