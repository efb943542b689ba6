# A voter that was issued after an abandoned `grow` had no base

**Found by** an independent model tester of the tools.

**How it showed.** The holders of a `grow` were never started. Later each voter was replaced as the manual says, every command exited 0, and no server had the base any more.

**Cause.** `issue server` took after any config with `[spread]`, also that of a holder that never ran. And the leader let a voter that could not read the base replace one that had it.

**Fix.** The holders of a growth from a whole base count only once a voter's config is spread too, which `grow` does when they have every part. Until then a new server keeps a whole base, unless it is given parts.

**Test.** `growing::a_voter_that_is_issued_after_an_abandoned_growth_keeps_a_whole_base`.

**Cost.** A server that is issued early in a growth copies the whole base.
