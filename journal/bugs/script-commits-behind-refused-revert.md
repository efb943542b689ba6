# A script committed behind a `rewind` that was meant as `revert`

**Found by** an independent model tester.

**How it showed.** The block had the write that was to be undone, and `run` exited 0.

**Cause.** A refused `rewind` or `finalize` counted against no fork.

**Fix.** It counts if it names a fork.

**Test.** `cli::scripts::a_change_that_is_both_astray_and_unreadable_holds_all_back`.

**Cost.** None.
