# Sharing execution between forks: trails

## Problem

A slot has 430 executions, of which 31 differ. One unshared execution (296 writes, 2,960 reads, 100 million leaves) costs
about 1.3 s of CPU in the embedded store, so 400 validators would cost 520 s a slot against a target of 45 s for everything.
Validators do not all cut a block into the same writes, and each reads paths at its own cuts.

## Options

| Design | Where it fails |
|---|---|
| Cache by identical request | Shares nothing between different cuts |
| A persistent map of leaves and keys for each write | On paper: 54 random keys copy about 100 KB of B-tree nodes, so 30 MB a block before any hash |
| A tree copied on every step, hashed lazily | On paper: 2 million nodes a block, about 100 MB |
| **One append-only log for each run of steps, read as of a cursor** | Kept |

The log has an index of leaf versions and an ordered index of keys, both filtered by the cursor. The key index is chunked, and
each chunk knows its oldest entry. Without that, a fork near the start of a trail of ascending keys would scan 16,000 entries
that it cannot see.

Every revert starts a new segment, and a look-up probes each segment on its way. From depth 4 a new branch copies the short
segments behind it, which keeps the depth logarithmic.

## Hashing at different cuts

An overlay is built from the nearest hashed point before the cursor. Each node records the last change under it, so a subtree of
the nearest hashed point *after* the cursor can be reused whenever that change is not past the cursor. A fork in the middle of
another's write then hashes only the few top levels where the two differ.

**Wrong guess:** that one computation for each point (a `OnceCell`) would be enough. With 80 forks in one process on 8 cores, the
forks at the front were at neighbouring points, and each hashed its own way there from the same old point. Hashing was 47% of the
profile. Now one fork at a time hashes past the front, up to the end of the segment if that is within 768 changes, and the others
use its result as the point after. Hashing fell to 29%.

| 80 validators, embedded, 8 cores of a busy machine, CPU seconds | Same cuts | Cuts of 14 to 40 transactions |
|---|---|---|
| Each point on its own (`4d64d19`, 6 million leaves) | 5.7 to 6.9 | 9.1 to 9.5 |
| The front hashed once (`b3228e0`, 100 million leaves, and smaller groups) | 3.8 to 4.7 | 6.1 to 6.3 |

The rows differ in more than this change, so the profile's shares are the better evidence. What is left is mostly the 237,000
reads, which nothing can share: memory latency, spread flat over the walk, the checksums and the indexes.

## Memory

Hashed points are kept only on a segment that a second fork has followed. A builder alone keeps only its latest overlay, and
frees the nodes that it replaces on its own thread while they are still in the cache. Sending them to the freeing thread had cost
4% of a builder's profile in `drop_slow`, besides a wake-up each time.

## The three designs side by side

The commit "Build sharing by request, and no sharing, to compare with trails" has all three behind an option, and the next one
removes it. 80 validators in the embedded store, 6 million leaves, CPU seconds of two runs each, on a machine at load 120:

| Sharing | Same cuts | Four batch sizes (10, 27, 64, 200) | Each write 14 to 40 transactions |
|---|---|---|---|
| None | 69, 82 | not run | not run |
| By request | 3.8, 3.9 | 7.0, 7.6 | 74, 78 |
| **By content** | 4.4, 5.7 | 9.3, 9.6 | 6.3, 6.4 |

Sharing by request is no worse, and here a little better, while many validators use each batch size. It falls to no sharing at
all once each cuts its own way, which is what a client that batches by time does.

With four sizes the validators travel in four packs, and only the first is at the front. A rule that made forks wait for any
hashing under way within 768 changes, anywhere on the trail, was meant to help the other packs. It made things worse, at 11.8 to
13.2 s against 8.3 to 11.3 s in alternating runs, and was not committed. The cause was not found.

## Collapsing the overlay's unbranched runs

A scattered leaf has about twelve levels to itself, and each was a node of 64 bytes. Allocating, walking and freeing them was 12% of
a builder. `46939c7` keeps only leaves and branches, each with the hashes of its run in the same allocation. A run's hashes are
those of the subtree with nothing else changed, so they stay true when a later leaf branches off lower down.

| Both at once on the same 8 cores, 50 million leaves | A node a level | Collapsed |
|---|---|---|
| A builder, CPU seconds, four runs | 1.30 to 1.37 | 1.23 to 1.38 |
| One 40,000-leaf batch | 0.82 and 0.76 | 0.74 and 0.70 |
| Memory of a fork that holds a block, as the store counts it | 38 MB | 29 MB |

**Wrong guess:** 6% for builders. There are a third as many nodes, but writing and freeing each costs more, since the same cold
lines are touched. It was kept for the memory and the batches.

## Using idle cores

One request's hashing is 2 to 4 ms on one core. It can be cut into pieces for idle cores, or started while the client is away.
Embedded, 8 cores, with 3 ms between requests, so that 0.92 s is the floor:

| | One builder | Six builders | Their CPU, each |
|---|---|---|---|
| Neither | 2.11 s | 2.14 and 2.22 s | 1.33 s |
| Early | 1.55 s | 1.54 and 1.79 s | 1.23 and 1.37 s |
| In pieces | 1.57 s | 1.60 and 1.70 s | 1.28 and 1.43 s |
| **Both** | 1.44 s | 1.47 and 1.55 s | 1.51 and 1.62 s |

Both make narrower rows, so they cost CPU, and both stop when no core is idle. Only pieces help a client that is close. On five
8-core machines with 30 builders, a build took 1.37 s with both and 1.57 s with pieces alone, at the same CPU.

Servers that share a machine each took the others' cores for idle. Capping the count by the kernel's runnable threads gave, with three
servers and the default workload on 32 cores, in three alternating pairs: a slot of 2.75 to 2.85 s against 2.88 to 2.99 s, and 62 to
65 s of CPU against 66 to 70 s. It was not measured on separate machines.

## A queue that made forks repeat work

Counting a spread base's look-ups showed 45% more than there were executions. Forks queued on a lock for the end of a trail, only to
find their steps taken. While that queue drained, the next write found the lock held for what looked like another step, and
started a branch of its own. Now the holder states where it starts, and those who wait never take the lock (`b62a790`).

## Filling lanes across trees and forks

Narrow batches are 5% of a builder's profile and 10% of a validator's. `e67253a` pools the remainder of each row for one yield, and
whoever returns first hashes all that has gathered. The next commit removes it.

| Both at once on the same 8 cores, 30 million leaves | A row at a time | Pooled |
|---|---|---|
| Six builders: wall; CPU each | 1.43 to 1.61 s; 1.11 to 1.19 s | 1.86 to 2.38 s; 1.23 to 1.36 s |
| 80 validators: CPU each | 36 to 38 ms | 44 to 47 ms |

A yield at each of 25 levels costs more than the 3 to 6 µs that a filled batch saves.

The trees of one request can share a vector with no yield, since one task polls them all (`trail/lanes.rs`). They go up a level at a time, the
empty levels above the top included. One transaction's write and roots, embedded, 16 million leaves, four runs each on a busy machine (`11d187a`):

| | CPU |
|---|---|
| A tree at a time | 875 to 1,082 µs |
| **Shared lanes** | 560 to 648 µs |

Without IFMA, on a quiet machine, it was 1,645 to 1,835 µs against 1,322 to 1,492.
With IFMA, 62% of what is left is the kernel's 40 dependent steps. The default workload gains nothing, since its requests seldom hash two trees.

## Reverts

With 1% of transactions reverted, every validator paid for the whole block. A fork that tried a transaction beside a shared trail merged the
short segments behind it, and put its copy in their place for later forks. When it reverted, the copy was freed, and the way to the shared trail
was gone. Now a copy queues behind the segment that it copies, and is found only once that is freed. A try that is reverted beside a followed
segment is also kept for 6 s, for the next fork. With 10% of 2,000 transactions reverted, five replays took 2.16, 1.18, 0.06, 0.05 and 0.06 s of
CPU, against 1.09, 1.09, 0.06, 0.05 and 0.06 s with none. The two changes were not measured apart.

A builder that first asked for hashes inside a checkpoint lost them at each revert, and hashed its whole block for every try. A revert now makes
the saved point from the try's overlay, as a fork in the middle of another's write does. A try after 4,000 transactions takes 1.7 ms, against
1.2 ms if the builder had asked for roots before it.

## A huge write beside a small fork

A segment's log copies itself as it grows, under its lock, and a fork that shared two keys with a write of 1.5 million read that log. A segment now
ends at 32,768 changes, or at 16 times those before it, so a fork shares a lock only with writes near its own size. The slowest read was then 7.8 ms
with a shared start and 14.2 ms without one, on a busy machine.

## What is left in a builder

After stored leaf hashes, the kernel was 55% of the profile of 16 builders on 8 cores of a busy machine, so they ran at 1.8 times the bare kernel. A
model with flat tables reached 1.1 on a quiet one. Making, walking and freeing overlay nodes is about 14%, reading records 9% and page faults 3%, and
nothing else reaches 3%. Neither arenas nor flat tables were built. A prototype of arenas gained 5 to 9%, with `unsafe` and every old version kept
until the fork ends. Tables that change in place need an undo log for checkpoints, and a conversion once a trail is followed.
[builders.md](builders.md) has what was built next.
