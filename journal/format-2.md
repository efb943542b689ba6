# Format 2: leaf hashes, pages for cold reads, and the upgrade

[fresh-pages.md](fresh-pages.md) made a new format necessary. Two other changes went in with it, so that users upgrade once.

## Each indexed leaf's hash is stored

A profile of format 1 had a builder spend 15% of its CPU on hashing the unchanged neighbours of its low leaves. By arithmetic:

| Layout | Bytes a leaf | Permutations below the stored levels, a block |
|---|---|---|
| Groups of 4 (format 1) | 83 | 120,000 |
| Groups of 2 | 95 | 32,000 |
| **Groups of 4, with each leaf's hash** | 103 | 24,000 |
| The same, without `next_key` | 83 | 24,000, and one more dependent read for each leaf returned |
| Every level | 116 | 0 |

The extra read would be a page on a cold base and a round on a spread one, so `next_key` stays. A commit's proof hashes the leaves
themselves, so a wrong stored hash cannot reach the chain.

With the hashes and the page checks, a slot in memory took 11% less CPU, and a leaf took 106.7 bytes ([cold-base.md](cold-base.md)).

## Level 5 left the leaves

The hashes make a tile of 64 leaves 7.6 kB in a set and 9.7 kB in a map, so the low part of a path would span more pages than before.
Pages of `.leaves` that one changed group and its path touch, by arithmetic, for the default workload's two sets to one map:

| Levels among the leaves | Set | Map | Mean | `.nodes`, bytes a leaf |
|---|---|---|---|---|
| Below 6, format 1 | 1.39 | 1.53 | 1.44 | 1.1 |
| Below 6, with hashes | 1.53 | 1.67 | 1.58 | 1.1 |
| Below 5, with hashes | 1.30 | 1.37 | 1.32 | 2.25 |
| **The same, with a set's 32 leaves padded from 3,768 bytes to a page** | 1 | 1.37 | 1.12 | 2.25 |
| Below 4, with hashes | 1.16 | 1.22 | 1.18 | 4.5 |

The padding costs 4 bytes a leaf over all trees. A map's 32 leaves take 4,792 bytes, and no power of two of them fits a page well. Their
pages are adjacent, so they are still one request to the disk.

## The upgrade

| Option | |
|---|---|
| Convert in place, from the end of each file | Needs no spare disk, but a journal of its own, and it destroys the old state before the new one is checked |
| Read both formats, and convert as pages are folded | Keeps format 1's faults, and its code, for good |
| Export the leaves and load them again | Loses the window, and cannot read a base whose fold was cut short |
| **Convert record by record into drafts, verify, then swap** | Built. It needs room for a second copy |

Each record that passes its checksum is carried over, and any other is left as zeros. So a base that a crash left in mid-fold becomes the same
state in format 2, and the ordinary `verify` and the ordinary fold deal with it. The check matters: format 1 may hold stale pages that nobody
has noticed, and converting gives them fresh checksums. The drafts lie beside the old files, since `base/` may be another volume.

## Closing it

One change came after the first form: which tiles are short moved from a file into the log of ages ([fresh-pages.md](fresh-pages.md)). Proposals only appended variants, and an archive only added a
directory. Writing less did not need the format, since a fold of many layers is the same overwrite ([batched-folds.md](batched-folds.md)).

The fixtures of `19e306b` have the same history as those of 0.1.0, and their answers are the same bytes. They hold voters, a follower, a spread base, an archive, a backup, an embedded store, and a log that is
ahead of its store, whose last blocks were proposals. Each is verified before any server starts on it, because a start would quietly build again an index that it could no longer read.
