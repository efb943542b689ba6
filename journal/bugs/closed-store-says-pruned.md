# A closed store said `block_pruned` for a snapshot of a proposal

**Found by** an independent model tester of the store.

**How it showed.** After the store was dropped, a block's snapshot gave `unavailable`, as promised, and a proposal's gave `block_pruned`.

**Cause.** Closing revokes only committed blocks, and the read asked the proposal's own block whether it was closed.

**Fix.** It asks the committed block under the proposal. No cost.

**Test.** `a_proposals_snapshot_is_unavailable_once_the_store_is_closed` in `crates/store/tests/embedded.rs`.
