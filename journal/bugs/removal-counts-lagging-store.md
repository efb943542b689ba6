# A removal counted a voter whose store was far behind

**Found by** an independent model tester, beside [a related bug](remove-beside-nearly-full-voter.md), whose file has more.

**How it showed.** The removal passed, and commits were `overloaded` until that voter had caught up.

**Cause.** The check asked for room, but blocks also wait for a majority of the stores.

**Fix.** A voter must come within 8 entries of where the leader's store was when the check began.

**Test.** `a_removal_does_not_count_a_voter_whose_store_…`.

**Cost.** Up to 4 s for each try.
