# An index claimed an extent that had missed a fold

**Found by** an independent model tester, by reading.

**How it showed.** Only in a test. An extent whose release waits for a fold takes no part in it, and the saved index still listed it. After two crashes at the right moments it could be served without that fold's keys.

**Cause.** The release ceased to report the extent at once, but took it out of the index only after the fold.

**Fix.** A fold first ceases to serve each extent that it leaves out as unusable. That costs nothing.

**Test.** `faults::extents::passing_faults::an_index_does_not_claim_…` in the store.
