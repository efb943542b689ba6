# A server gave the witness of a proposal that it had called lost

**Found by** an independent model tester. Rank 3.

**Cause.** It looked in its cache of witnesses before it looked the proposal up.

**Fix.** None was left to make. The fix for the witness of a squashed proposal had put the look-up first.

**Test.** `server::witnesses::no_witness_outlasts_its_proposal`, which fails with the old order.

**Cost.** None.
