# A restarted or copied fork server cut no slice below its window

**Found by** reading the state copy, before any release had holders.

**How it showed.** A holder's request was `block_pruned`, though the layers were there. After a restart of all fork servers, one that was more than a slice behind could never have caught up.

**Cause.** A top's manifest said only that it *may* be written up to the window's oldest block. A slice needs the top as of its own last block.

**Fix.** The manifest has the block that the top is really written to, at one more sync for each of its folds, and a top is lent at that block. Hashing the top at each start would need no field, but takes five million hashes at 20 billion leaves.

**Test.** `a_fork_server_that_is_restarted_or_copied_cuts_slices_down_to_the_floor` in the store's `faults/extents/copies.rs`.
