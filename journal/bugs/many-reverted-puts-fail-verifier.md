# A Rust or Python verifying view refused a valid block that reverts over 4,096 blind puts

**Found by** an independent model tester.

**How it showed.** A transaction did `checkpoint`, 4,097 `put`s of slots that it had not read, and `revert`. With the builder's own key list, a verifying view gave `unavailable`, and no roots. TypeScript's had no such limit, so validators of two languages disagreed on one block.

**Cause.** A verifier holds back the writes that its witness cannot take, until they are reverted. Each read searched them all, so there was a cap, which no builder knew of.

**Rule.** Whatever a builder leaves out of its list, every verifier can hold back. `HeldWrites` has an index and no cap. Only the validator's own calls make it grow.

**Option not chosen.** To list the keys past the cap. That would make reverted keys public, and every builder would have to count as the verifier does.

**Test.** `verifying_view::a_block_may_revert_any_number_of_blind_puts`.
