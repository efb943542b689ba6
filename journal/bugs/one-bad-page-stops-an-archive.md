# One flipped bit in an old block stopped the only archive

**Found by** an independent model tester of spread bases and archives.

**How it showed.** With one bit of block 10's head flipped, the archive folded nothing past block 17, and refused blocks 64 later. The voters pruned what it missed.

**Cause.** A new block's links are worked out through the old layers, so the append failed on damage that no peer could mend. An archive had one way to grow, and pruning
waited for it.

**Fix.** Once a round of mending has failed and 32 blocks wait, the archive begins a new span from the store's base, while it serves (`store/archiving.rs`). The old span stays,
and takes the new one's place again when a peer has mended it. Mending also tries the store's own layer first.

A span that stops growing used to need a key index of its own, and building one reads every leaf, through the damage. That would have cost the reads by key at all its sound
blocks too. So a span without an index now has its keys followed back through the span that goes on from it (`KeyRoute`).

**Test.** `damage_that_no_peer_can_mend_costs_no_later_block_and_no_earlier_one` in `crates/store/tests/faults/outlived_stores.rs`.

**Cost.** A second base until the damage is mended. While it is copied nothing is folded, so the archive may fall behind. Blocks between the damage and the new span's first fail
where they need the damaged one.
