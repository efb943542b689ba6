# Finding a node's layer without following links

## Problem

A builder cost 1.8 s of CPU at 50 million leaves, and only 44% of that was hashing. The rest of the profile was flat, with the
prefetch calls on top. A 20-line probe showed why. On these virtual machines:

| Random loads in | Each depends on the last | Independent |
|---|---|---|
| 32 MB, small / huge pages | 292 / 193 ns | 18 / 16 ns |
| 2 GB, small / huge pages | 621 / 365 ns | 52 / 26 ns |

So the number of misses hardly matters, and the length of a chain of them does. With a full window nearly every upper node is in
some layer, and a walk follows about 22 links, each the address of the next. A changed leaf took four such walks.

## Options

| Design | Verdict |
|---|---|
| Keep the base at the tip, and undo records in the layers | On paper: the fastest reads, but commits would overwrite under readers and rewinds would write |
| Links with 16 children | On paper: 6 hops, and a new format with larger layers |
| A table of places for each block | On paper: 64 MB to copy for each tree and block |
| **One table of each node's newest writer, for all blocks** | Kept (`b4983ee`) |

The table needs no versions. If the newest writer is the reader's ancestor, no later ancestor wrote the node. If it is not, the
reader follows links as before, which for a past block means one walk through the top levels. It is rebuilt at every start.

The same commit stopped filling the hash cache on a first miss. An entry takes 6, 10 or 14 hashes, where a path or a write needs 4,
7 or 11, and at 100 million leaves nine entries in ten were never used again.

| Embedded, 8 cores of a busy Zen 5, 50 million leaves, 80 layers; CPU seconds | Before | After both |
|---|---|---|
| A builder, three runs | 1.72 to 1.83 | 1.39 to 1.43 |
| 80 validators, two runs | 5.1 and 5.3 | 4.5 and 3.8 |
| One 40,000-leaf batch and its roots | 1.34 and 1.16 | 0.96 and 1.00 |

Hashing is then 60% of a builder. The price is a cache that warms more slowly: three seconds of path reads on 6 million leaves, which
all fit, run at 1.6 to 1.8 million a second, and ran at 2.1 million before. That the cache is the cause is a guess, from the same
reads being faster than before when it is off.

## What went wrong

The first version **could give a wrong answer**, which a review found within a quarter of an hour. After a rewind of a block that
had grown a tree by more levels than the table covers, the smaller blocks entered nothing in it. Once the dropped block's number
was folded past, its entries read as "in the base". The guard for that case was in the second branch and not the first. The model
test `a_tree_that_was_far_larger` holds it, and the model tests now vary the table's depth at every restart.

**Wrong guess:** that the allocator's cold free lists were a cost that another would not have. jemalloc with huge pages, run at the
same time on the same cores, was within 5% of mimalloc for builders and validators.
