# Finality that has stalled gives no warning

**Found by** an independent model tester.

**How it showed.** The window made 35 unfinalized blocks final, and `status` said nothing.

**Cause.** The lag is measured at the last `finalize`, in memory.

**It stands.** It should be measured from the present tip, and outlast restarts. `cli::one_off::finality_that_has_stalled_is_warned_of` is expected to fail.
