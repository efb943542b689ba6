# Slices: what a holder gets of a block

## The problem

Every server of a strided base gets each block's whole layer, which is 21.5 MB at peak, whatever its share. The targets were 8 MB a holder with 12 holders in three copies, and 4 MB with 48.

## Options

| A slice is | Bytes of a peak block, for one copy | |
|---|---|---|
| A layer in the usual format, with only some extents' groups, ancestors and keys. This was the plan | 21.5 MB | The receiver must hash all of it anyway, and then compare |
| **Only the changed groups' leaves, and each extent's path to the root** | **9.7 MB** | The receiver takes the leaves' hashes, the ancestors and the keys from its own hashing, as it does with a piece |
| Only the changed leaves of each group | About 4 MB, computed | The server would need the old group to know which those are, and has no base |

The second also leaves less to check. A wrong ancestor or a missing key cannot be sent.

**A slice is of a run of blocks, and not of one.** Checking each block by itself needs the siblings as they were before that block. An extent that a crash has torn, or that was fetched in pieces
of different blocks, does not have those. A run that covers all those blocks needs only siblings that none of them changed. So one check serves the steady state, recovery without a journal, and the proof of a fetched extent.
A group that changes twice is also sent and hashed once.

## Measured

`examples/slices.rs` with 8 million leaves in extents of 2^16, which are as many as 2 billion have at 2^24. Holders were packed a tree at a time, and pulled 8 peak blocks at once. It is one run of
a test build (`opt-level` 1, with the hash at 3) on a busy AMD EPYC with IFMA, with warm files. So the bytes are exact, and the times are upper bounds.

| For each block | 12 holders, 4 a copy | 48 holders, 16 a copy |
|---|---|---|
| Bytes to a holder: mean; most | 2.4 MB; **3.4 MB** | 0.6 MB; **1.2 MB** |
| A holder's CPU to check, journal, fold and index: mean; most | 144 ms; 215 ms | 36 ms; 63 ms |
| The server's CPU to cut for one copy | 30 ms | 32 ms |

Here the run's new nullifiers fell into two holders' extents. With large extents one holder gets them all, and about 1.7 MB. Twelve copies cost the fork servers about 0.4 s a block between them.

## What was nearly wrong

- **Short tiles depended on where runs end.** A tile is short if one layer filled it, so a merged run made short what its blocks would not. After a torn fold, a longer run would then have left pages at the age of the first attempt, and their other records unreadable.
  The server now puts the last group of such a tile into the slice, and the files are those of a whole base but for their salts.
- **A root that does not match blames nobody.** If the holder gave its extent up, one fork server with a bad disk would take every copy of it out of service. So the holder hashes its *old* groups with the same siblings, up to
  stripe roots that are proved. If that holds, the slice is wrong, and it asks the next server. If not, it knows which stripes to repair.
- **The root does not cover everything.** A group of padding hashes the same whether it is sent or not, but a fold needs the one at the first new position. The check demands it.
