# A slow copy of a spread state never ended

**Found by** an independent model tester of [the fix for laggards](laggard-holds-back-folds.md), of which it was a regression.

**How it showed.** With a budget for pins of 2 MB, a lease of 6 s and syncs of 100 ms, an emptied holder under load began its copy 21 times in 90 s, and finished none. Before that fix one copy did.

**Cause.** A server reported one start of its window for the whole of its copy, so a copy that advanced looked like one that hung. The holders passed it over, and folded the layers that it needed.

**Fix.** A server that copies reports no window, and is no laggard until it has kept pace once.

**What stood.** A copy that hung again held back the folds for 11 minutes, with no bound in bytes. [The floor](../planner.md) ended that: it waits for any one server only within the budget for pins.

**Test.** `a_new_servers_copy_is_waited_for_and_one_that_hangs_only_within_the_budget` in the replica's `cluster/floor.rs`.
