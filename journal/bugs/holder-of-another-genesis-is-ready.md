# A holder of another founding state was ready with nothing

**Found by** an independent model tester, with the script `holder-of-another-genesis-is-ready`. Rank 3.

**How it showed.** `restore` was left out on one holder. It turned ready with no usable extent, and all extents stayed short.

**Cause.** The planner took its foreign extents out of the map, and with no spare nobody was fetching, so it waited for nobody.

**Fix.** It gives up only its seats, and [waits](passed-holder-is-ready.md) until others have the copies. `found` still does not compare a holder's state, and `status` warns as before.

**Test.** The simulation's `lasting_copies::nor_is_one_whose_extents_are_of_another_chain`.
