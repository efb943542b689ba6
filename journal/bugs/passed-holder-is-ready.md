# A holder that returned empty after `dead_after_ms` was ready at once

**Found by** an independent model tester, with the script `passed-holder-is-ready`. Rank 1.

**How it showed.** It had no extent and was ready, while all 16 were short.

**Cause.** It waited only for extents that the map thought it served. Once the floor has passed a dead holder, the map no longer thinks so.

**Fix.** The map keeps a holding that has lost its seat until the extent has all its copies again, whatever its holder reports. A holder that lacks such an extent is not ready. The stored map and the log's entries keep their form.

**Test.** The simulation's `lasting_copies::a_holder_that_returns_without_its_extents_is_not_ready_until_its_successor_has_them`.
