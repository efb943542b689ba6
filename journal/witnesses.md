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

**The target of 8 MB cannot be met.** The siblings and the leaves' own fields are random, so they have a floor. A field is 253.6 bits, and an index the logarithm of the size. A leaf saves about 33 bits at 8 million leaves,
since the leaves may come in any order and a next key is close to its key. The example `costs` prints the sum.

| MB, without the writes | 8 million: now | Floor | 2 billion: now | Floor |
|---|---|---|---|---|
| Siblings: 199,000 and 449,000 | 6.37 | 6.31 | 14.36 | 14.22 |
| 15,800 low leaves of nullifiers and 15,700 of slots | 2.71 | 2.53 | 2.77 | 2.57 |
| **All** | **9.08** | **8.84** | **17.13** | **16.79** |
| The target; or 1.15 times the siblings | 8; 7.33 | | 16; 16.51 | |

So the format is within 2.7% and 2.0% of a floor that is above both forms of the target, and it was left as it is. The target counts the siblings and not the leaves, which a verifier must hash to learn any value or link.
Leaving out the keys that a validator can work out for itself lowers the floors to about 8.4 and 16.3 MB (reasoned). Only the larger would then meet one target, with bytes that nobody can check before executing the block.
The study's 7.3 MB and 472,000 hashes are about what this format takes at 2.4 million leaves (7.38 MB and 489,000). Why its keys shared more of their paths was not traced.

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

It is within 1.1 times the roofline. The example stores no state: its siblings are random. A real block agreed: 9.09 MB, and 1.3 s with its execution.
`witness check` took 146 MB for it, as a whole process.

### Why 0.8 s is missed

By `perf`, 91.5% of the time is the hash with its conversions. Nothing else is over 0.7%: the key searches are 1.3% together, and so are the rows. No hash can be left out, since 593,000 is each node once for each root.
So the question is the kernel. It took turns 1,500 times with bare loops of its instructions, in slices of 256 hashes, at a load of 130. The machine has no counter of cycles.

| | Best ns a hash | Median | 593,000 of them at best |
|---|---|---|---|
| Its 4,470 IFMA a hash, alone | 931 | 1,010 to 1,070 | 0.55 s |
| With five additions for each twelve, which is about its mix | 1,320 | 1,440 to 1,500 | 0.78 s |
| The kernel | 1,400 to 1,440 | 1,780 to 1,880 | 0.83 s |
| **The kernel without its split sums** ([hash-kernel](hash-kernel.md#on-a-xeon-additions-are-not-free)) | 1,350 to 1,380 | 1,730 to 1,810 | 0.80 s |

The kernel's best slices are thus within 5% of its instructions' time. They alone use up the target, and the rest of the verifier adds about 0.09 s. The medians are probably those of a core that is shared with another
hyperthread. Whole runs took 1.09 to 1.38 s after that change and 1.13 to 1.29 s before, so they cannot show its 3%. On the Zen 5, where a hash took 730 ns, the sum would be about 0.5 s (reasoned).

**Wrong guess:** that a Xeon starts one IFMA a cycle, which would have put the products alone above the target. Eight are in flight at once, so it starts two.

### Its bugs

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

The price is that each path which moves blocks must think of it. A server that has copied the state asks its peers on demand, and an archive at once. The first version had no place in `verify` or the scrub,
and the test that flips a bit in every file said so.

Backups at first did not carry the files. A block that `restore` worked out from a followed log got one, but lost it in any further copy. Now `backup` and `restore` both end by asking their source for each block's file, with the
peers' two requests. Reading them from the followed log would have been less code, and would have left out the first window, an archive's history and a lost cluster's survivors. A source that fails at that point costs
only witnesses, so the backup warns and succeeds. The files add about 1.85 MB for each block of 8,000 transfers.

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
