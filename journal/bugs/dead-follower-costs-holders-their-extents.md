# Beside a dead follower, a holder that was seconds late fetched all its extents again

**Found by** an independent model tester, with the script `peak/dead-follower-costs-holders-their-extents`. A holder that was paused for 4 s fetched 108 MB that it had.

**Cause.** The dead follower kept `fold_to` at the overdue block, and `drop_to` went by the same mark. So a layer was overdue for holders at the moment when they were first allowed to fold it.

**Fix.** [A holder's time and budget count from when the floor passed the block](../refusing-and-freeing.md).

**Test.** `beside_a_dead_follower_a_holder_that_is_late_keeps_its_extents` in the planner's simulator.
