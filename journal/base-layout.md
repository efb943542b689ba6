# The layout of the base, and folding in place

## Problem

The budget is 85 bytes a leaf, and records and keys take 83 of them, so there is no room to pad anything to pages. A cold path read
should still touch few pages, and a block changes about 24,000 old groups at random, with all their ancestors.

## Layout

Only one layout was built. The others were ruled out by arithmetic:

| Option | Why not |
|---|---|
| A file for each level | A cold path reads a page in each low level |
| Leaves in one file, nodes in six-level tiles of one page | 126 nodes of 36 bytes are 4,536 bytes; five levels waste half the page |
| A file for each subtree of 2^18 leaves | 7,600 files at 2 billion leaves, most of them synced by each fold |
| **Records in walk order, levels below 6 among their leaves** | Built |

With 100 million leaves, after dropping the page cache, 20,000 random nullifier reads in batches of 10 (`examples/base.rs`):

| | Read from disk | Cold | Warm |
|---|---|---|---|
| Leaf | 4.2 KiB | 50 µs | 1 to 2 µs |
| Path | 7.7 KiB | 75 µs | 8 to 12 µs |
| Low leaf | 8.0 KiB | 96 µs | 1 to 5 µs |

The machine's load average was 60 to 100 on 32 cores for every figure here, so the times are upper bounds.

To know that a page is warm without a system call, a mapping remembers `mincore`'s answer for 32 pages at a time. It trusts that
for 64 s, or for 2 s once it has met a cold page. A page evicted within that time still blocks its thread for one read.

## Folding

One write for each record would be 250,000 system calls a block, so records that share a page go in one write. A writable mapping
was not tried: a full disk would then be a signal and not an error.

| 100 million leaves, a block of 40,000 | CPU | Written |
|---|---|---|
| One layer at a time | 315 ms | 218 MB |
| 16 at a time | 213 ms | 130 MB |

The store folds each layer as soon as it is due, and takes up to 16 when it has fallen behind. Waiting for 16 would save a third of
the CPU, but would put over 3 s of it into one slot.

**Wrong guess:** that the size of the loader's writes did not matter. The first fold after loading took 480 to 520 ms of CPU, a fifth of
it in `ext4_block_write_begin`, and the kernel charged the process 2.4 GB of writes. Linux had cached each 300 KB write as large
folios, and walks all of a folio's blocks for each patch. With writes cut at 32 KiB (`1862be1`) it took 346 ms and was charged 0.8 GB.
The table is from a base that was read back from disk, and so cached in single pages.

## A torn tail or damage

A crash can tear any journal record since the last sync, so "only the last record may be bad" is wrong, and it would also take a
flipped bit in the last acknowledged record for a torn one. The header therefore holds a synced length, written after each sync.

## Do the crash tests bite?

Removing the sync of the records before `folded` is saved, or the sync of the chain before a fold, each failed
`power_cuts` within 2 s.
