# The window's key index

## Problem

A look-up by key must not probe 256 layers. One index in memory covers them all: up to 4 million keys a tree. Adding a block to it
is on the commit path, readers must not wait for that, and a view must see only its ancestors' keys.

## What both designs share

- A key takes 16 bytes: 44 bits of it after the prefix that its neighbours share, its leaf's index, its layer and its place there.
  Whole keys stay in the layers, and are read to settle ties.
- Versions are immutable and swapped in atomically, so a reader takes no lock.
- Each stretch of keys records its oldest and newest block. With ascending keys an old view has every later key between it and its
  answer, and skips them by these spans.

## Options

`cargo run --release -p forkwood-store --example keys`: 256 blocks of 16,000 random keys, one thread, the system allocator, on a
shared 32-core Zen 5 machine.

| | Small buckets, copied on write (`20536ad`) | **Flat shelves** (`e5253b4`) |
|---|---|---|
| Add a block, mean (max) | 25 ms (34) | 5.1 ms (12) |
| Remove a block | 29 ms (38) | 0.6 ms (2.6) |
| Low leaf at the tip | 1,000 to 1,300 ns | 570 ns |
| `find` at the tip | 1,000 to 1,400 ns | 420 ns |
| Low leaf at the oldest block | 700 to 1,000 ns | 2,400 ns |
| Bytes a key | 20.3 | 17.4 |
| Rebuild at restart, sorting on all cores | 0.3 s | 0.3 s |

The look-up rows are not like for like: the first design read the layer to confirm a present key, and the second leaves that to its
caller, who reads the leaf anyway.

**Small buckets** were a persistent tree with up to 64 keys in a leaf. I guessed 8 ms for an add, counting the 16,000 buckets that it
copies. But scattered keys touch every inner node, so all 90,000 buckets also had their reference counts raised and lowered, each a
cache miss, and the profile showed much time in the allocator too.

**Flat shelves** hold up to 4,096 keys in one array, with a short second array for recent blocks. An add copies only the short
ones, and merges about one shelf in twenty; each shelf has its own limit, so that they do not all fill at once. A removal only
vacates the layer's row. Its keys are dropped when their shelf is next rewritten, or after 32 more removals, [and later in a long window](fast-chains.md#a-long-window).

The cost is the oldest view, which sees one key in 256 and now scans two arrays for it. That is the rare reader, so it was accepted.
With ascending or descending keys an add takes 0.4 ms, and with clustered ones 5.9 ms.

## Candidates, not answers

The first design returned the exact leaf, and so read a layer's page for every present key, on a runtime thread and without asking
whether the page was in memory. Now up to three keys with the same fragment go to the caller as candidates, and it reads their leaves
through the batched path that may wait.

More than three ties are settled by reading the layers directly, [on another thread](bugs/known-14-cold-keys-block-forks.md) if a page is cold. That takes a value
repeated within the window, or keys made to share 44 more bits than their shelf does.
