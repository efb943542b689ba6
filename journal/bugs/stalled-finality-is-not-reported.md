# Finality that had stalled gave no warning

**Found by** an independent model tester.

**How it showed.** The window made 35 unfinalized blocks final, and `status` said nothing.

**Cause.** The lag was measured at the last `finalize`, in memory.

**Fix.** The chain keeps the newest block that a client has finalized, and the lag is from the present tip. `status --json` has the warning too.

**Test.** `cli::one_off::finality_that_has_stalled_is_warned_of`, which had been expected to fail, and now restarts the server too.

**Cost.** The checkpoint of the chain's index gains a last field, so an upgraded server may know nothing until the next `finalize`. A chain that was finalized once and never again is warned of for good.
