# The base's key index

## Problem

About a million look-ups a slot ask for the leaf with the largest key at or below some key, among up to 800 million. The index may
take about 13 bytes an entry on disk and well under one in memory, must take 16,000 keys a block for ever, and must not mind keys that
ascend or share 192 bits. Measured before this work on 30 million 8-byte prefixes, RocksDB, fjall, redb and LMDB took 22 to 54 bytes
an entry, and the two B-trees wrote over 100 MB a block. Sorted runs took 13 bytes and were the fastest, so only they were built.

## Decisions

The alternatives here were rejected on paper, not built.

**Prefixes of any length, front-coded.** A fixed fragment after a page's common prefix searches faster, but two keys that share more
than the fragment would end a page, so chosen keys could cost a page a pair. Here they cost their own bytes. A prefix also stands for
an interval of keys, so entries from different levels can be compared without reading a leaf, and an absent key nearly always has one
candidate rather than one a level. An entry keeps 2 to 4 spare bytes for the closer neighbours that it will meet. At a billion entries
merging reads 17 leaves a block, most of them presumably the ends of files.

**Three levels, whatever the size.** Every look-up pays for every level, and merging is only tens of milliseconds a block, so the ratio
between levels grows instead of their number. A step rewrites one segment of the lower level, chosen greedily for entries moved per
entry written. That needs no cursor, and ascending keys touch only the last file.

**Checksums on 128-byte cells.** A look-up checks the two cells that it reads, not a whole page.

## Figures

`cargo run --release -p forkwood-store --example keys -- ENTRIES BLOCKS [SHAPE]`, at `4a529dc`, with the files in memory and half of the
probes absent. The 32-core Zen 5 machine was shared, at load averages of 40 to 140, so times are upper bounds: a run at 40 million
entries under the heaviest load took 1,690 ns in batches of 64.

| Keys | Entries | Bytes an entry | Add a block, mean (max) | Synced a block | Look-up alone, in 4s, in 64s |
|---|---|---|---|---|---|
| Random | 49,000 | 9.4 | 4.8 ms (6.8) | 0.3 MB | 420, 310, 290 ns |
| Random | 21 million | 9.5 | 7.3 ms (24) | 1.7 MB | 1,230, 1,020, 690 ns |
| Ascending | 21 million | 7.0 | 2.6 ms (11) | 0.6 MB | 630, 440, 260 ns |
| Descending | 21 million | 7.0 | 3.3 ms (16) | 0.6 MB | 690, 350, 240 ns |
| Clustered | 21 million | 9.4 | 6.4 ms (21) | 1.7 MB | 1,390, 1,540, 1,530 ns |
| Half repeats | 21 million | 7.7 | 4.7 ms (13) | 1.4 MB | 1,270, 870, 1,030 ns |
| Random | 1.02 billion | 10.4 | 38 ms (66) | 9.2 MB | 2,170, 1,300, 1,250 ns |

A billion entries opened in 34 ms, warm, and were built from unsorted keys in 57 to 118 s on 8 to 12 threads. These runs end before the
middle level is in its steady state; one of 2,500 blocks at a billion entries synced 12 MB a block. Cold look-ups were not timed.

## Wrong guesses

I expected about 200 ns a level at any size. At 20 million entries it was 280, and at a billion a look-up took 2,900 ns, batched or
not. The profile put 41% in halving a segment's list of fences: 2,000 such lists do not stay in the cache, and each miss waited for
the one before. Guessing the page from the key, and taking each step for 16 keys and all levels in one short loop, brought that to 1,250.

**Still short of the aim** of well under a microsecond: a billion entries, lone look-ups, and clustered keys. The likely cause for the
last is that a segment with several clusters defeats both the guess and the 8-byte words. Ending segments between clusters was not tried.

## The files

Each tree has a directory that maps the keys of this server's parts to leaf indices: a `manifest`
and immutable *segments* named `ID.keys`. It leaves out padding, and the zeros of append-only trees.
An entry holds only enough of its key to set it apart from its neighbours, so the index suggests
leaves and the leaves decide. Integers are little-endian, and key bytes big-endian.

| Part | Layout |
|---|---|
| Manifest | `FWKEYS\0\0`, a 4-byte format version (2), then in postcard the last block added, the top's salt, the tree, the parts and, for each of three levels, each segment's id, random salt, entries and pages; a checksum |
| Segment | Pages of 4,096 bytes; then each page's first entry and the segment's last, as 32 key bytes padded with ones, 1 byte of length, 5 of index and 2 of reach; a checksum |
| Page | 32 cells of 128 bytes, each ending in a checksum that also covers the segment's salt and the cell's place |
| Cell 0 | 4 bytes for the number of cells in use; then for cells 2 to 31, the 4 bytes of its first key that follow the page's common prefix |
| Other cells | Entries, then zeros. The last cell uses only 96 bytes |
| Entry | 16 bits (from the lowest: 6 for the key bytes shared with the entry before, or with the page's first; 6 for the key bytes known; 3 for the index's bytes; 1 for whether it has a reach), the known bytes that are not shared, the index, the reach |

Within a level, entries ascend by key and then index, and no entry's known bytes are a prefix of
another's unless both are whole keys. A segment's first and last keys are whole, so its range is
exact.

**Reach.** In an indexed tree of a spread state, an entry also bounds the distance to its leaf's
next key: 8 bits of exponent above 8 of mantissa, all ones for no bound. A fold adds each leaf whose
gap has shrunk again, and a merge joins two entries of one leaf.
