# What a wallet asks for

## The problem

A study that did a rollup team's work from the manual found three gaps. A note's proof took two round trips, `find` and then `path`. A thousand proofs took 1.37 MB. And a wallet that knew its rollup's block hash, or a root, could not learn the block's number.

## A note's proof

`get` now takes an append-only tree, and gives the first leaf with each value. A new operation with an optional answer would have had the cleaner type, but every client would have had two ways to ask for a proof. An absent value is an entry with no path, which no check accepts.

**What that broke.** Both clients' views turn a `low_leaf` into a `get`, and relied on the server to refuse it for an append-only tree. For some commits they answered instead. The Rust and TypeScript tests that were run passed. Python's runner found it, since it puts the conformance cases through a view. Before widening a call, look for callers that rely on its refusal.

**What its test found.** On a spread base a proof should cost one round to the holders, and cost two. Its search was prefetched with the path, and then looked up under a key without. A second cause showed only for a leaf newer than the base, whose siblings lie beside the base's end. Both held for indexed trees too, and each was fixed by itself: the first gave one round for old leaves, and the second for the rest.

## Many proofs as one

| Option | Why not |
|---|---|
| A witness with no writes | It has no append-only leaves, is of a block's parent, and needs the Rust verifier, which a browser lacks |
| The multiproof of a commit | It has whole groups, of 16 notes |
| Reading only the siblings that are needed | Not built. It would need its own paths through overlays, proposals and holders, to save part of 13 µs a key |

The server merges the answers of a `get`, in the shape that witnesses and commits already share. That shape moved to `trees`, so a wallet needs one crate. The checker of `chaos` has its own version, written from the protocol's comment.

`cargo run --release --example wallet_calls`, against one local voter seeded with 3 million leaves. Medians of five, at a load above 200, so trust the counts more than the times. Nullifiers are within 30% of these notes from 1,000 on.

| Notes | Siblings: single, as one | Fetched in, ms | Checked in, ms |
|---|---|---|---|
| 1 | 40, 21 | 0.15, 0.05 | 0.23, 0.25 |
| 10 | 400, 162 | 0.26, 0.22 | 2.5, 0.7 |
| 1,000 | 40,000, 9,356 | 13, 14 | 379, 18 |
| 30,000 | 1,200,000, 134,226 | 351, 278 | 8,285, 323 |
| 1,000 in Node.js | | 92, 30 | 709, 181 |

No proof of those leaves can have fewer siblings: each is sent once, and none is empty or follows from the rest. Rust's check gains more than the count does, since it hashes a level at a time, in full vectors.

## A header by its metadata or root

Many blocks share a root while its tree does not change. The oldest would be a stable answer, but may be pruned while the tip has that very root. So it is the newest canonical one.

Whole metadata was the first plan. But the Aztec adapter keeps the block's hash and then its slot, and a wallet knows only the hash. Any prefix would need a scan. So metadata matches whole, or by its first 32 bytes.

The headers in memory are scanned, and the chain's index has one more table for final blocks: an entry for each tree, and one or two for the metadata. Its key is a hash and then the height's complement, so one search of a run finds the newest. An older index is built again, as one of version 1 was.
On 1,500 blocks a look-up took 0.2 to 0.35 ms at any age, as one by height does. A long chain and the rebuilding were not timed.
