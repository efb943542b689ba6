# Voters that lagged could not find extents that had moved

**Found by** an independent model tester.

**How it showed.** All extents moved while two voters could not apply a block, and the leader's disk was then lost. Nobody could ever apply that block.

**Cause.** Routes come from the applied map, and the entries that named the new holders lay behind the block. A release waited only for the leader to apply them.

**Fix.** Each fork server syncs every change of the holdings, and reports that version. A copy is released only once a majority of the voters has saved a map with its successor. Routes from committed entries were not chosen, since a map is applied with the window of its place in the log.

**Cost.** A sync for each plan that changes holdings, and a release comes a heartbeat or two later. While a taker's holdings change every second, it may come only at the end of its fetches. The tests of stale news now also let the voters report before they expect a release.

**Test.** `lasting_copies::a_copy_stays_until_a_majority_…` in the planner's simulation.
