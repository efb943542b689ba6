# A resumed copy failed for ever once its donor's blocks were lost

**Found by** a model that was testing overrides.

**How it showed.** An empty voter began a copy at block 83, and its donor was lost for good. The only donor left was at block 1. Each try failed with "there is no block 83", until the directory was emptied.

**Cause.** A donor said that it could lend the layers after any block that was not older than its own fold, even one that its chain did not have.

**Fix.** It lends only after a canonical block of its own, so the copy starts afresh.

**Test.** `a_copy_starts_afresh_if_the_only_donor_left_never_gets_the_block_that_it_began_with` in the store's `faults/state_copy.rs`.

**Cost.** A copy that turns to a donor which is over a window behind the last one starts again, where it used to fail until that one had caught up.
