# On a spread state, reorgs made a new server copy the state again and again

**Found by** an independent model tester, with the script `volumes/rewinds-restart-the-copy`.

**Cause.** A copy held back `drop_to`, but not `fold_to`. Peers delete a dropped block's layer when it leaves the window, so the new server had to hash that block again, and the holders had folded past its parent.

**Fix.** While a server copies, holders fold no further, within the same budget as `drop_to`. The fork servers keep those layers anyway. Holders then have more to fold once the copy has ended. A copy that outlasts the budget can still meet this.

**Test.** `holders_fold_nothing_that_a_server_which_copies_may_read_…` in the planner's simulator.
