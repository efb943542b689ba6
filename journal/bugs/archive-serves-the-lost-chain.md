# An archive that outlived its store answered with the lost chain

**Found by** an independent model tester of the operator's tools.

**How it showed.** A cluster was backed up at block 10, went on to 40, and was restored. Its archive joined with its old `archive/`. Reads at blocks 38 and up gave the lost
chain's leaves and paths with no error, blocks 11 to 37 were never archived, and the status said "an archive from block 0". A new cluster of the same genesis did the same.

**Cause.** The archive knew blocks by their numbers. It compared only a span's two ends with the chain, only at a start, and passed an end that the store had yet to get.
Appending then skipped every number that the span had, and linked block 38 into the other chain's layers.

**Fix.** A span's last block is the last one that has been *compared* (`archive/compare.rs`). Everything that reads, lends, extends or merges already went by that block, so
none of it can reach another. What the tapes hold beyond it is either ahead of the chain, and compared as the chain makes it final, or foreign. A span with foreign blocks keeps
them, serves the shared ones, and is followed by a new span, which begins while the store runs. The manifest records the store and the block up to which they agreed, so only a
new store's first start reads all the heads.

| Option | Why not |
|---|---|
| A founding digest in the span | An override keeps the digest, and a restore rightly keeps its history |
| Search for the last block that agrees | Two chains can differ and meet again, with the same leaves in other blocks. And a span that this bug has already mixed agrees at both ends |
| Compare a layer when a read first meets it | A link can pass over the foreign layers straight to the base, and miss the true chain's changes |
| Cut the span and overwrite the rest | One wrongly attached volume would destroy another cluster's only history |
| Stop with "move it away" | It loses the shared blocks. It remains for a history that shares none |

**Tests.** In `crates/store/tests/faults/outlived_stores.rs`: `after_a_restore_it_serves_the_shared_blocks_and_the_new_chain_and_keeps_the_lost_one`,
`a_chain_that_differs_only_between_a_spans_ends_is_noticed` and `the_archive_of_an_unrelated_chain_that_is_further_is_set_aside_whole`.

**Cost.** The first start after an upgrade, a copy of the state or a restore reads each layer's head once. The manifest has 16 more bytes, which 0.2.0 ignores. After another
chain's blocks the archive keeps a second base for good. A gap right after that span was [not filled at first](archive-gap-after-another-chain.md).

## Blocks past the manifest

The audit of [failed syncs](known21-failed-fsync.md) found that a span whose manifest was lost, or older than the store's fold, took the newest blocks from its tapes by their
heads alone. The reasoning was that a store folds only what is durable in its archive, which does not hold for a store that was copied. Those blocks may be from an append whose
sync or check failed. One sync now covers at most 256 blocks, and a start hashes that many and writes them again before they count. The test is
`an_archive_that_has_lost_its_manifest_trusts_no_block_whose_sync_failed` in `failed_syncs.rs`.
