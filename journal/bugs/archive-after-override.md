# After an override, an archive lost the blocks that survived

**Found by** an independent model tester of old disks and overrides.

**How it showed.** `skip-catch-up` dropped blocks 7 to 18, of which the archive had 15. With its store replaced, it said "block 10000007 does not follow block 15", archived
nothing more, and failed reads by key. Started a window later, it showed no fault and called blocks 1 to 6 pruned.

**Cause.** A skipped number looked like a block that was yet to come, so nothing ever cut the span back to its last canonical block.

**Fix.** The comparison of [archive-serves-the-lost-chain](archive-serves-the-lost-chain.md). A span whose end the chain has skipped, or has dropped by a rewind, ends at the last
shared block, and grows over the rest. Unlike another chain's blocks, these are not kept: the operator gave them up, and an archive keeps no dropped block.

**Test.** `after_a_leap_it_gives_up_the_dropped_blocks_and_no_other` in `crates/store/tests/faults/outlived_stores.rs`, with the archive back before the override's entry,
just after it, and over a window later.

**Cost.** None beyond that comparison's.
