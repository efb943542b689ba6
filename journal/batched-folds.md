# Folding many layers at once

## Problem

A block of 1.5 MB changes one record in each of 27,000 pages of leaves and 26,000 of upper nodes. At 150 million leaves the disk saw about 260 MB of writes a block, of which 32 are the layer.
The aim was half of 212 MB. The leaves alone are 110 MB, so no change to the upper nodes could be enough.

## Options

By arithmetic, at 150 million leaves. Only the last was built.

| Design | MB a block | Why not |
|---|---|---|
| Upper nodes in memory, with the layers as their redo log | 115 | Not half, and a second way to be durable |
| Writes of 512 bytes | About 40, as the kernel counts | Needs an age for each sector, so eight times the memory. An SSD rewrites its own page of 4 KiB or more anyway, and the operations stay as many |
| Leaving dirty pages in the cache for longer | As below | A pending change takes 4 KiB of memory, where in a layer it takes 1.2 |
| Appending changed groups elsewhere, and cleaning later | As below | It saves only what the cleaner finds in one page. The layers already are that log, with its index |
| **A batch of layers, in page order** | 106 for 32 layers, 91 for 64, 71 for 128 | Kept. The format does not change |

At 2 billion leaves the leaves share no pages, but the upper nodes do: 100 layers need about 130 MB a block in place of 260. At 20 billion a batch saves little.

## Measured

At 150 million leaves, on 8-core virtual machines.

| Layers | The fold's writes a block | By |
|---|---|---|
| 1 | About 230 MB | The disk's count, less the layer |
| 34 | 106 MB | `folded_bytes`, which leaves out the key index |
| 43 | 102 MB | The disk's count |
| 65, and then 18 | 95 MB | `folded_bytes` |

So the fold is below half of 212 MB at the default. With the layer's own 32 MB the disk writes about 130 MB, which is half of the 260 that it did, and not half of 212.

In memory, five servers took 4.4 s and 91 s of CPU a slot when they folded each layer, and 3.9 and 4.1 s with 85 and 83 s while layers waited. No batch came due in those runs, so that shows only that waiting layers
do not slow reads in memory. **Where memory is short they do:** they compete with the leaves for the page cache, and the fold of a batch made slots late on a cluster with no idle time ([cold-base.md](cold-base.md#twelve-servers-on-the-clock)).

## What a batch needed

- **A stretch at a time.** A step gathered all its records first, which for 64 layers would be 20 million. It now goes from left to right in stretches of 8 stripes, the least that ends on a page in every file.
  So each page is still written once, which its age relies on.
- **Writing as it goes.** Each piece of about 1,000 pages is sent to the disk at once. Otherwise the kernel would hold gigabytes of dirty pages and write them when it chose.
- **Giving way.** Between pieces the fold sleeps while forks run, but only while it is ahead of a schedule that ends it before the next batch is full. Damage, a waiting commit or `prune` ends the waiting.
  The scrub does the same, up to 5 s behind. The gain of giving way was not measured by itself.
- **Bounds.** A batch is an eighth of the base or of the memory, or a quarter of the page cache, whichever is least, and must fit the pin budget, since a state copy is lent all of it at once. It is folded early after 30 s without a block,
  or if the disk is short.

A spread base does not batch. Its holders fold when all servers permit, and batches out of step would hold each other back; that was reasoned and not tried. It would also save little: a holder of
125 million leaves out of 2 billion changes about 3,300 pages a block, not 53,000.

One cost is in repair. A layer is checked 8 blocks before it is due, and may then wait for 128 more. If it is damaged in that time and all peers have folded it, the server copies the state.

## An even rate and a short queue

On twelve servers, slots took 7 to 8 s while a batch was folded. The fold put a thousand reads and then a thousand writes in the disk's queue, and each fork's read waited behind them, so giving way
between pieces only moved the delay. And it had to end within half a batch's blocks, at twice the mean rate.

| Change | Gain |
|---|---|
| 32 pages at a time while short requests are coming | Alone, with each layer folded at once, slots of 3.31 and 3.23 s against 3.49 and 3.33 ([the runs](direct-reads.md#on-one-server)). That is close to the noise |
| The schedule spans seven eighths of a batch's blocks | Not measured alone |
| The default batch is at most a quarter of the page cache that is really left | Not measured alone. At 150 million leaves and 3 GB it is about 25 layers in place of 65, so the fold writes about 115 MB a block in place of 95 |

With all three, and direct reads, [twelve servers](cold-base.md#twelve-servers-again) were no slower while they folded a batch than before it. So staggering their folds was not built.
