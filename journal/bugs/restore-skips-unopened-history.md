# A restore passed over a span that did not open

**Found by** an independent model tester.

**How it showed.** From two archives it said "verified", without the blocks of the smaller one's damaged span.

**Cause.** Only the largest history's damage was checked, and a span that does not open shows no blocks.

**Fix.** The copy must have all that any source's [inventory](../inventories.md) may have.

**Cost.** Such a span is taken to reach the next one. To do without it, move it out of the source.

**Test.** `cli::inventories::a_restore_passes_over_no_history_that_does_not_open`.
