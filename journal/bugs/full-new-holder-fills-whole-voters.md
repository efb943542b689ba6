# A new holder with a full disk filled the whole voters' disks

**Found by** an independent model tester of the fixes. The fix of [grow-under-load-copies-again](grow-under-load-copies-again.md) had brought it in.

**How it showed.** The first new holder of a `grow` ran out of disk. The voters kept 253 layers, ten times their budget for pins, and then refused every commit with `storage`.

**Cause.** A whole base kept layers for a new holder with a bound in time only.

**Fix.** It also passes that holder over once the layers after its permit exceed the budget for pins, or the room that a peer's copy may take. The log names the holder, which copies the state again.

**Test.** `a_whole_base_passes_over_a_first_holder_by_the_time_the_budget_and_the_room` in the store's `faults/spread/moves.rs`.

**Cost.** None within those bounds.

The wait for a laggard once a majority of the copies has every part has [its own account](laggard-holds-back-folds.md).
