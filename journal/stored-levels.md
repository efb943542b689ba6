# Which tree levels to store

## Problem

Storing every hash costs 64 bytes a leaf, and the whole budget is 85, of which the leaves take 61 and the key indexes 10. A level
that is not stored is recomputed from its group of leaves whenever a write or a path touches the group. A block touches 24,000 old
groups, all in indexed trees, and at 100 million leaves few of them are in the cache.

## Options

| Leaves in a group (indexed, append-only) | Bytes a leaf | Hashes to recompute a nullifier, map, note group | For a block | A layer |
|---|---|---|---|---|
| 8, 8 (`4d64d19`) | 79.8, measured | 14, 22, 6 | 400,000 | 31.8 MB, measured |
| 4, 4 | 89.3 | 6, 10, 2 | 176,000 | |
| 4, 8 | 85.5 | 6, 10, 6 | 176,000 | |
| **4, 16** (`9936c85`) | 83.6, measured | 6, 10, 14 | 176,000 | 25.7 MB, measured |

One unshared block in the embedded store at 100 million leaves took 1.46 to 1.53 s of CPU with groups of 8, and 1.23 to 1.35 s
with 4 and 16 (first runs, with a cold cache: 2.03 and 1.57 s). The machine was shared, and a later run of the old code under
heavier load took 2.2 s, so the hash counts are the firmer figure.

Dropping `next_key` from stored leaves would save 19 bytes a leaf, but hashing a group would then need one more random read for
each of its leaves, which a cold or remote base cannot afford. It was not built.

**Wrong guess:** that one level had to suit every tree. Old notes are never written, so their groups are recomputed only for
path reads, and they can pay for the indexed trees' extra level.

## The group is also the unit of copy-on-write

A layer stores whole groups, not single leaves. That makes it larger by a few megabytes, but a fold is then an overwrite of whole
checksummed records that no valid view reads. There is no read-modify-write, no page journal, and no read in mid-fold that looks
like corruption.
