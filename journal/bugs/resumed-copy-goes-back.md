# A copy that resumed much later replaced a newer store

**Found by** an independent model tester, as a lead from reading the code. It has been shown on the store alone.

**How it showed.** A copy was cut short after it had fetched its chain, at command 5. The old store then ran on to command 15. The next copy, from a donor at command 30, put the one at 5 in its place.

**Cause.** A copy that has its chain and layers ends without its donor, and nothing compared it with the store that it replaced. A server deletes such a copy only once it is current.

**Fix.** It is used only if the old store has no later block, or does not open. Otherwise the copy starts afresh.

**Test.** `a_copy_that_resumes_after_the_old_store_has_passed_it_takes_no_block_away` in the store's `faults/state_copy.rs`.

**Cost.** Both stores are opened once more in that case.
