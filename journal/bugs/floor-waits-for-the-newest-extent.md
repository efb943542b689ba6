# The floor never rose while the newest extent was unready

**Found by** an independent model tester, with the script `peak/floor-waits-for-the-newest-extent`. With extents that filled five times a second, the floor stood for 130 blocks, and commits were refused with no fault.

**Cause.** `fold_to` tried only the newest block that it might reach. By the time that block's extents were ready, there was a newer one.

**Fix.** It rises to the newest block all of whose extents have a quorum, which a binary search finds.

**Test.** `the_floor_rises_as_far_as_extents_are_held` in the planner's simulator.
