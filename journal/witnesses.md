# Witnesses: checking a block with no trust in a server

## The problem

400 validators took one operator's word for every value and root. A study of distant users built a check from `get` with paths: 43 MB for 8,000 transfers, 7 s for the reads alone in Rust, and 111 s for a prover's
witnesses at 150 ms. Nothing shipped checked that new roots follow from old ones.

All figures below are from a 32-core Xeon with IFMA that others kept at a load of 140 to 650. A permutation took 1.75 to 1.9 µs there. So times are CPU times or ratios, and the wall times are upper bounds.

## The format

| Option | For 8,000 transfers at 8 million leaves | |
|---|---|---|
| The servers' own multiproof, of groups of four leaves | Each group adds three leaves of 70 to 102 bytes to save two siblings: about 15 MB (reasoned) | No |
| Single leaves, with indices in the fewest bytes that hold the size | 9.08 MB, of which 6.37 are siblings. The writes add 1.85 | **Taken** |
| Leave out the keys that the caller listed | 0.43 MB less (reasoned), but the bytes would no longer stand alone for gossip | No |
| Pack fields in 254 bits, and share the prefix of a key and its next key | 0.07 and 0.09 MB less (reasoned), for a format that other languages would get wrong | No |

**The target of 8 MB cannot be met.** The siblings and the leaves' own fields are random, and come to 8.9 MB. At 2 billion leaves it is 17.13 MB, which is 1.19 times the siblings' 14.36; the target was 16 MB or 1.15. The study's
estimate of 7.3 MB was lower, and was not traced. With every trick above it would be about 8.5 and 16.5 MB.

The first free position is always proved, also in a tree that the block did not touch. That costs at most 40 siblings a tree, and lets any validator append anywhere.

The witness describes its trees, so that `witness check FILE` needs nothing else. That description is not evidence: with a false height, an inner node passes for a leaf. So `verify` takes the caller's genesis and compares.

## The verifier

It shares with the store what is pure: the order of siblings and their pairing into rows, the steps' encoding, and the rules for items, links, room and a batch's order. It does not share the trails, which exist to share work between
forks and are built on the scheduler. So the loop that takes a step, and the hashing of many moments, each stand twice. The model test holds both to the same naive trees.

One loop rehashes, a level at a time. For roots it keeps each node's last version, and for insertion witnesses every version up to the level at which all edits have met.

| `cargo run --release -p forkwood-witness --example costs -- N` | 8 million | 110 million | 2 billion |
|---|---|---|---|
| Permutations, each node hashed once for each root | 593,000 | 823,000 | 1,078,000 |
| Those alone, s | 1.04 | 1.58 | 1.89 |
| Checking, reads, writes and new roots, s | 1.15 | 1.58 | 2.05 |
| Checking and every insertion witness, s | 2.69 | 3.01 | 3.97 |

It is within 1.1 times the roofline. The target of 0.8 s needs a permutation in 1.2 µs, which this machine did not give. The example stores no state: its siblings are random. A real block agreed: 9.09 MB, and 1.3 s with its execution.
`witness check` took 146 MB for it, as a whole process.

Two wrong guesses, both found before they landed:

- "All edits have met when their positions are equal." Two updates of one slot are equal at level 0 and still two edits, so their paths got a sibling too many. The model found it at its sixth seed.
- "The builder's keys cover all that its validators touch." A write that is never read and is then reverted is in neither the keys nor the steps. So under a checkpoint the verifier holds such a write back, and fails only if it is kept.

## The order of the writes

A layer has the state and not the way to it: a map's overwritten values are gone, and so is the order of its updates.

| Option | Why not |
|---|---|
| In the layer's body, which copies, archives and backups already carry | A server adopts any fork with the right roots, so bodies would differ between servers, and repair copies them by offset |
| After the links, in the layer's file | It saves a file and a sync, but an archive and a pulled layer take only the body, so a second place is needed anyway |
| Only the maps' steps, with the rest worked out from the layer | It halves the 1.85 MB, for a second way to read steps |
| **A file for each block, with the log's bytes** | Taken. It is synced together with the layer, and costs no further wait |

The price is that each path which moves blocks must think of it. A server that has copied the state asks its peers on demand, and an archive at once. Backups do not carry it yet. The first version had no place in `verify` or the scrub,
and the test that flips a bit in every file said so.

The window's oldest block has no witness, since its parent may be folded over. `changes` has the same edge.

## Serving

A server does not hash a witness to the root. That would be 0.5 s of CPU on each server, and the caller does it anyway and then asks another. Lists of keys are named by the digests that `PublishKeys` has already spread, so no validator uploads its megabyte.

A witness is charged to whoever asked first, and sent to all from the same bytes. At first the charge was on that call. But a second call that never reads can keep the bytes alive, and the account would then have evicted the first,
honest connection. Now no connection answers for them, and a call that has spent 6 s on taking a witness ends as soon as any claim waits.

| Three servers, 8 million leaves, 400 validators of whom 8 check; servers' CPU a slot | On forks | On witnesses | |
|---|---|---|---|
| 30 builders, two pairs of three slots | 39.8, 37.9 s | 45.0, 41.8 s | 13% and 10% more |
| 1 builder, one pair | 7.0 s | 12.7 s | 81% more |

The servers send 3.7 GB a slot in place of 0.2. So the target of a fifth holds only because the builders cost so much, and a network would not carry this: validators should gossip the bytes.
At 150 ms one witness without its writes took 0.8 s to fetch, and 2.1 s at 50 Mbit/s. With 2.7 s for every insertion witness, a prover needs about 4 to 5 s; that sum was not run as one.
