# A read or a renewal ended a view if the holders returned after the voters

**Found by** an independent model tester.

**How it showed.** A spread cluster restarted, and its holders took 25 s longer. One `get` lost the view for good.

**Cause.** Its server ended each new fork, whose replay found no holder. The client took that `fork_not_found` for final.

**Fix.** A new fork that opens and is then lost counts as `unavailable`, so only the read fails.

**Test.** `test_a_read_loses_no_view_whose_holders_return_after_the_voters`, and its like in TypeScript's `outages.test.ts`.

**Cost.** Such a view fails its reads for longer before it is called lost.
