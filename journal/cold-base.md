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

The yielding was later replaced: see [below](#queueing-a-read-can-block).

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

## Folds: the first attempt

They were halved later, [in batches](batched-folds.md).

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

## Under real pressure, no method is cheaper

The first comparison had no eviction. This one read 408 bytes from random pages of a 10 GB file, with 2.6 GB of page cache, on an 8-core virtual machine. Each cell has two runs of 3 s:
thousands of reads a second, and µs of the whole machine's CPU for each.

| | 16 threads, 7 at a time | 6 threads, 54 at a time |
|---|---|---|
| Mapping, after `MADV_WILLNEED` | 113, 111; 21, 24 µs | 108, 106; 23, 19 µs |
| `preadv2(RWF_NOWAIT)`, `fadvise`, `pread` | 111, 114; 17, 19 µs | 99, 120; 22, 18 µs |
| **`fadvise`, `pread`** | 117, 117; 19, 20 µs | 107, 108; 19, 18 µs |
| `io_uring`, through the page cache | 120, 111; 18, 19 µs | 100, 87; 16, 18 µs |
| `io_uring`, direct | 92, 85; 16, 22 µs | 59, 53; 27, 38 µs |
| Kernel AIO, direct | 92, 88; 18, 17 µs | 67, 64; 18, 21 µs |

The disk gave at most about 90,000 reads a second, and the cached methods add their 26% of hits. The direct rows stand for the misses of a cache of our own, which was not built: it would win those hits back, and
at best a quarter of the CPU. In memory the mapping is 15 times cheaper than a system call ([fresh-pages.md](fresh-pages.md)). So neither was built then. In the whole server direct reads did gain, and [are now used](direct-reads.md).

This also sets the roofline for CPU. About 1.5 million reads must miss, at 24 µs a miss, so a cold slot costs 36 s more than the 84 s in memory: 1.43 times, if nothing else goes wrong.

## Queueing a read can block

One server with 150 million leaves, 3.8 GB of page cache in all, and a fifth of the load. One run of six slots a row. The cold floor was 6.0 s.

| | Slot p50 (build, validate), s | CPU, s | Reads a slot | Major faults a slot on workers |
|---|---|---|---|---|
| In memory, `ad81fa4` | 3.6 (2.0, 1.6) | 19 | | 0 |
| Cold, `ad81fa4` | 11.2 (5.0, 6.1) | 36 | 390,000 | 300 |
| **Cold, with the changes below** | 7.0 (3.9, 3.1) | 35 | 355,000 | 110 |
| The same without reading ahead, over five slots | 7.4 (4.0, 3.3) | | | |

The third row also has other changes to hashing and requests, and no fold ran in it, so the gain is not that of these alone.

In the second row a validator's request spent 18 ms outside the server's own time, while a third of the cores and half of the disk were idle. The disk's queue has 256 places, and a thread that queues
a read when it is full sleeps, `RWF_NOWAIT` or not. With all workers asleep nobody reads a socket. That was inferred, and not traced.

| Change | Why |
|---|---|
| A fork's thread asks `mincore`, and copies only what is cached. From the first cold page on, a blocking thread takes the whole batch | It costs two switches a batch. Batches had become fewer, since one pass now reads for all trees |
| Above 4,096 cold pages a second, `mincore` is believed only for the page that is about to be used | The cache turns over in a few seconds, so its word for 31 neighbours goes stale |
| Locked pages are loaded in the background, and never asked about | After a start the index would come in by 400,000 single reads |
| A request with a write that must look keys up sends its reads, and its maps' paths, ahead | One wait for the disk in place of up to three. On a full disk the gain is within the noise; a lone builder was not measured |

## Five servers

8-core virtual machines, 150 million leaves (16.1 GB), a window of 32, and the default load. Another process held most of the memory. No run had a wrong answer, but those that were stopped had no audit.

| One slot after another | Base in cache, GB | Slots | Slot p50, s | CPU, s |
|---|---|---|---|---|
| Cold floor: 2.2 s for builders and 3.3 for validators | | 5 | 5.5 | |
| With the disk's `read_ahead_kb` at 8,192, and 2.5 to 3.8 GB of cache in all; stopped | | 4 | 18 | |
| At Linux's default of 128, with 0.8 to 1 GB more; stopped | 2.4 to 3.8 | 51 | 9.1 | |
| **With the layers' lower nodes locked (`19e306b`),** and 0.4 GB more again | 2.3 to 4.5 | 40 | 8.3 | 170 |
| The same with `key_skew = 0.99` | 3.4 to 4.1 | 6 | 6.1 | 146 |
| In memory, two runs | All | 12, 45 | 3.9, 4.1 | 85, 83 |

Hardly any folding fell in the last three rows. The floor was taken 14 minutes before the bold one. Two later floors are of no use: a fold ran during one, and the two generators fell out of step in the other.

**What thrashed.** A path needs several nodes from layers, each in a page of its own, and layers are mapped with the system's read-around. On one server the process grew to 2.9 GB, which left 0.8 GB for 1.4 GB of
layers. Each fault then read up to 8 MB and evicted what the next would need, at 1 GB a second. `MADV_RANDOM` was not tried, since the kernel then ignores which pages are in use; that is probably also why the index had to be locked.
So the lower half of each layer's nodes and links is locked too, 7.5 MB a layer, while pages are being evicted. Its gain was not separated from that of the extra memory.

**Why the slot is 1.5 floors.** The floor's builders do no work, and ours fill the cores. The proposer's 3.8 s were 0.9 in the network, 0.8 waiting for a core, 1.4 in look-ups and hashing, and 0.6 waiting for the disk.
The floor also runs its builders and validators apart, while losing builders go on beside the validators. Each server made about 370,000 reads a slot, where the floor makes 330,000.

**Why CPU is twice that in memory.** The 85 s more are 46 µs for each read, against the 24 of a bare loop. On one of twelve servers `fadvise` was 15% of the process's time, `futex` 9%, page faults 6%, and `madvise`, `mincore` and `pread` 3% each.

**The process grows while it is busy,** from 2.2 to 3.5 GB over 40 cold slots, and that comes out of the page cache. It is not live data: within 50 s of the load's end it was back at 1.6 to 2.0 GB, with the same layers.
In memory it reached 2.5 to 2.6 GB in 45 slots, and 2.0 on two servers whose allocator gave memory back after 1 s in place of 30. So the allocator explains some of it. The rest turned out to be [the allocator's too](direct-reads.md#where-the-processs-memory-goes).

## Twelve servers, on the clock

| `19e306b` | Base in cache, GB | Slot p50, s | Missed of 50 | Reads a slot on each server |
|---|---|---|---|---|
| Default batch of 65 layers; stopped at slot 75 | 2.2 to 4.4, on one server | About 6.6 | 26 | 115,000 to 280,000 near the end |
| Batches of 34, and 1 GB more memory | 3.3 to 5.5 | 5.9 | 11 | 130,000 to 190,000 |

The aim was none missed, with a base of four times the cache, which is 4.0 GB. The second run had more than that in its first half, so its conditions were easier than asked. The first had less, for as the process and the
waiting layers grew, hardly any leaves stayed cached. The default batch follows the machine's 32 GB, of which the server had 7.

In the second run the proposer took 2.7 s and the slowest validators 3.3 s, of which 2.3 s were the network's, as in memory. So there is under a second to spare before any disk, and a slot that runs over slows the next.
Slots took 5.4 s at first, and 7 to 8 s while the batch was folded: a fold can only give way if there is idle time to move into. It also falls on all servers at once. Staggering it was not tried.

A third run of 16 slots killed one server and emptied its caches. It lost no fork, and only one slot went on without that server. But it says little about a restart's cost, since every slot was late, before the kill too.
It began while the waiting layers were being folded. Why its slots then stayed at 8 s was not traced.

A probe read three cached records in turn, every 5 ms. Beside one cold server its longest read was 24 ms in 45 s, against 10 ms idle. Beside twelve, the longest in each of 11 minutes was 24 to 102 ms, and on the idle
cluster 38 and 46. So it was within 25 ms of idle in ten minutes of the eleven. While the servers folded at full speed and their memory was being taken again, it was 201 ms.

## Twelve servers again

With [direct reads](direct-reads.md), the [even fold](batched-folds.md#an-even-rate-and-a-short-queue) and default settings, and 3.3 to 4.1 GB of the base in memory. The code had also changed elsewhere, and these were other machines,
so the gain over the runs above is not that of those two alone. The cold floor, from two repeats just before, was 1.6 + 1.95 s.

| Slots, of one run | Slot p50, worst, s | Missed | Late validators | CPU a slot, s |
|---|---|---|---|---|
| 1 to 9 | 4.95, 6.6 | 0 | 95 | 156 |
| 10 to 21, while a batch was folded | 4.86, 5.3 | 0 | 0 | 171 |
| 23 to 38 | 11.4, 14.3 | 0 | 560 | 167 |

From slot 23 on, the host took 45 to 60% of one server's cores. Its 35 validators were late in every slot, since with a whole base they stay on a slow server. The process peaked at 2.4 GB.

## Not done

- Moving validators off a slow server of a whole base.
- **Absent keys from the indexes alone.** A quarter of the reads' look-ups are for absent keys, and the two indexes could nearly always name the low leaf without reading it: 12% of all disk reads, by arithmetic.
  But a read would then rest on the index being complete, where today the leaf's link proves the answer.
- Some [major faults](direct-reads.md#the-major-faults-that-are-left) are left on workers.
