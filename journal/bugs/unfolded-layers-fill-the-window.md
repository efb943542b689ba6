# Layers outside the window filled its budget, and halted the chain

**Found by** an independent model tester, with the script `peak/unfolded-layers-fill-the-window`. 48 blocks of 70,000 notes took nine tenths of `window_budget_bytes`. On a spread state every commit after block 53 was `overloaded` for ten minutes. A whole state did the same while a reader kept one fork.

**Cause.** `admit_block` counted every layer. Those outside the window went only when eight had gathered or a pin passed its budget, and both took more blocks. Dropped blocks, and the block that was about to leave, counted too.

**Fix.** [Keys are counted by what frees them](../refusing-and-freeing.md). A whole base folds its batch early once that has a pin's budget of keys. The refusal names its cures.

**Tests.** `neither_a_pin_nor_a_rewind_keeps_blocks_out_of_a_window_that_fits` in the server's `limits.rs`, and `budgets.rs` in the planner's simulator.
