# A restart ended a holder's wait for its successors

**Found by** an independent model tester, with the script `restarted-holder-is-ready`. Rank 1.

**How it showed.** It rightly said that others were still fetching. Half a second after a restart it was ready, while all 16 extents were short.

**Cause.** The map forgot the lost copy at the holder's first report, and only the process remembered it.

**Fix.** As for [a holder that the floor has passed](passed-holder-is-ready.md). The process remembers nothing now.

**Test.** The simulation's `lasting_copies::a_holder_that_returns_without_its_extents_is_not_ready_until_its_successor_has_them`.
