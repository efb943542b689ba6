# What a builder's hashing must cost

## Problem

Thirty builders are about half of a slot's server CPU, and each ran at 1.7 to 1.8 times the bare hash kernel. A model with flat tables ran at 1.1.

All figures are from `cargo run --release -p forkwood-store --example builders`: the embedded store, 12 million leaves, a window of 16 blocks. It times
the kernel between requests and gives CPU also in *hash-times*, since the same Zen 5 took 750 to 1,700 ns a hash as its neighbours came and went. Even so,
the work that waits for memory grows on a busy host, and one binary varied by a fifth.

## The roofline

A default block takes 467,000 permutations here (counted), in 28,400 calls for sixteen, 2,000 for eight and 3,700 for one. With the narrow calls at their
price that is 485,000 hash-times, or 0.35 s at 730 ns.

| Hashes | Avoidable? |
|---|---|
| 56,000 for changed leaves, and the nodes that the final roots need | No |
| Nearly a third repeat upper nodes, for paths that are read in mid-block | No. A path's siblings cover the whole tree, so every changed node off the path is needed |
| 24,000 for the level below the lowest stored one | Only with more disk |
| Upper nodes of points that were hashed early, and that nobody asked for | Yes: see below |

## Overlays in place

The trie of an overlay is persistent, so each batch of changes copied its paths, and freed the old ones. It also found them depth first, one cache miss at a
time. Making, walking and freeing nodes was 14.5% of the profile.

| Option | Verdict |
|---|---|
| One flat table a level, as in the model | Needs an undo log for checkpoints, and a second representation for shared trails. Not built |
| An arena for each batch | Keeps dead versions until it is compacted, without bound for a search that reverts. On paper 4% better than the choice. Not built |
| **Take the trie apart on the way down, and reuse each node that nothing else holds** | Kept. A checkpoint or a follower holds the old top, and then the same code copies |

The descent is now breadth first, with each child prefetched, and so is freeing. The hashes form a circuit in which a gate runs once it has both inputs, so
what is left over of one level shares a vector with the next. The price of reuse: if a read fails in the middle of hashing, the old point is gone, and the
next attempt starts from an earlier one.

Six builders went from 802 and 806 thousand hash-times each to 661 and 702, and the overlay's share from 14.5% to 7%. The three changes were not measured apart.

Two smaller changes were judged by the profile alone. Added leaves are found by position and not through a hash table, and the chunks of the trail's key index
are prefetched: the log fell from 4.7% of the kernel's time to 2.7%. A parent no longer loads its children again for their last change, which had been 1.5% of the profile.

## Hashing early, and in pieces

A server used to hash a whole point after each write while its client was away. The next write then changed the upper levels again. Now it hashes only each changed
leaf and the levels that it has to itself, which stay true. That is also where nearly all reads of the block are.

Six builders on 8 cores of a quiet Zen 3 (no IFMA), 2 ms between requests. Medians of six rounds, for each builder:

| Early | Pieces for idle cores | Waits for answers, ms | CPU, ms |
|---|---|---|---|
| None | No | 2,290 | 2,480 |
| None | Yes | 1,600 | 2,520 |
| Whole points | No | 1,620 | 2,700 |
| Whole points | Yes | 1,400 | 2,710 |
| Leaves | No | 1,500 | 2,480 |
| **Leaves** | **Yes** | 1,310 | 2,500 |

So both pay, and neither costs CPU that can be seen. Early leaves are lost when a revert starts a new segment, so they still wait for an idle core.

## Foreseeing validators' points

Validators that cut a published block alike all wait for the first of them to hash each cut. If a fork's last two writes had one size, the server hashes where its next
will end. 80 validators, as above:

| Points ahead | Waits for answers, ms | CPU, ms |
|---|---|---|
| None | 165 | 48 |
| One, if a core is idle | 69 | 46 |
| One | 57 | 46 |
| **Four** | 54 | 46 |

The last two rows are equal within the noise there. On a busy Zen 5, two rounds each gave 80 and 106 ms against 41 and 62. The work is sure to be needed, so it no longer
waits for an idle core. It now runs on published segments only, where the whole block is known.

## Counting again, in a server

Breakpoint counters on the three IFMA kernels, in one server with 13 million leaves, as the difference between `bench` with six builders and with one. The least is from a model that hashes
each changed node once at each point where its tree is asked for a path or a root, at 12 million leaves.

| A builder's hashes | Calls for sixteen; eight; one | Lanes paid for | The least | With the level that is not stored |
|---|---|---|---|---|
| Default | 28,800; 2,200; 4,200 | 482,000 | 445,000 | 469,000 |
| Transfers, which ask only for roots | 19,100; 1,100; 800 | 316,000 | Not modelled. A default block's roots alone need 292,000 | 316,000 for that block |

So within 3% nothing is hashed that no answer needs, and the lanes are full. The wide kernel is [at the multiplier's limit](hash-kernel.md#fewer-products-more-additions). Without IFMA hashing is
four fifths of the CPU, so there the build cannot gain much more.

What is left with IFMA, in the embedded store on a busy Zen 5, for each 1,000 samples in the vector kernels' rounds:

| Samples | |
|---|---|
| 105 | Prefetch instructions that wait, for the overlay's nodes, the block's records and the key indexes |
| 48 | The allocator |
| 38 | Lone hashes |
| 30 | Converting the kernel's inputs and outputs |
| 300 | All else outside the operating system. No line has over 16 |

No row is over 7% of a builder, and none can be removed whole. On paper, keeping a node's hash in its parent would spare the visit to each unchanged sibling, for 1% and 64 more bytes a branch. It was not built.

## Paths in two trees

A path in an append-only tree needs some 20 hashes, each waiting for the last. If the request also has a path in an indexed tree, that tree now leaves room for one of them in every second vector.
In the example's job `two-paths`, which asks for both after each write as the comparison with Aztec does, three runs each:

| Share of the profile | Each tree alone | **Together** |
|---|---|---|
| The one-lane kernel | 6.8; 6.6; 6.8% | 2.0; 2.2; 1.6% |
| The eight-lane kernel's partial rounds | 3.6; 3.8; 4.0% | 3.2; 3.1; 2.9% |

The hashes that moved cost about 1.3% in the wide kernel, so the gain is about 4%. A ninth of the default workload's requests have both paths, which on paper gains 0.3%.

## Where it stands

| Thousands of hash-times | 0.1.0 | Now | Ratio |
|---|---|---|---|
| Zen 3, quiet, medians of six rounds | 675 | 536 | 0.79 |
| Zen 5, busy, both at once | 964; 1,047 | 784; 786 | 0.78 |

A builder runs at 1.1 times its roofline on the Zen 3, and at 1.4 to 1.6 on the Zen 5, whose kernel is five times as quick. There the largest item left is 5% in prefetch
instructions for the block's records, probably waiting for page-table walks. Hiding those under the hash would need the addresses a level ahead, for 4% at most, and was not built.

Against Aztec's world state 4.1.2, on 3 million leaves and in the same minutes on the busy Zen 5, a block as 400 writes and 4,000 reads took 0.93 and 1.11 s of CPU
(`forkwood timings aztec`, server and client, one-core server). Aztec, on one thread, took 18.1 and 19.2 s. That is 19.5 and 17.4 times, against a target of 22. A hash took 960 to 1,730 ns
meanwhile, and Aztec was only a tenth slower than on a quiet host, so a quiet one should do better. That was not measured.

**Wrong guess:** that flat tables were needed. Most of the overlay's cost was cache misses and copying, and both went without a new structure.
