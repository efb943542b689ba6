# A slow copy of a spread state never ended

**Found by** an independent model tester of [the fix for laggards](laggard-holds-back-folds.md), of which it was a regression.

**How it showed.** With a budget for pins of 2 MB, a lease of 6 s and syncs of 100 ms, an emptied holder under load began its copy 21 times in 90 s, and finished none. Before that fix one copy did.

**Cause.** A server reported one start of its window for the whole of its copy, so a copy that advanced looked like one that hung. The holders passed it over, and folded the layers that it needed.

**Fix.** A server that copies reports no window, and is no laggard until it has kept pace once.

**Test.** `holders_wait_for_a_slow_copy_beyond_the_budget` in the store's `faults/spread/moves.rs`, and `a_peer_that_copies_the_state_…` in `spread/laggards.rs`.

**What stands.** A copy that hangs again holds back the folds for `pin_deadline_ms` plus `lease_ms`, with no bound in bytes. To tell it from a slow one, a copy would have to report its progress. `holders_pass_over_a_laggard_whose_copy_hangs_…` is expected to fail.
