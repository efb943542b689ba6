# A dry run in parts could leave transactions out in silence

**Found by** an independent model tester (`cancelled-wait-ends-the-parts`, `parts-read-a-changed-array`). Rank 3, and in no release.

**How it showed.** In Python, a wait for the next part timed out, and the one after it ended the iteration with 0 of 40,000 transactions given. In TypeScript, a builder that took each part off its own array lost transactions, and then got empty parts without end.

**Cause.** Python's iterator was a generator, which any exception finishes. TypeScript's sliced the caller's array by its old length.

**Fix.** Python's iterator ends only after the last transaction. After a wait that was cut short it refuses, and says to begin again with what is left. It does not go on, since a part may have been handed over just as the wait was cancelled. TypeScript copies the array at the call, in `dryRun` too.

**Tests.** `test_parts_whose_wait_was_cut_short_never_pass_for_the_whole_block`, and "the parts are of the transactions as they were at the call".
