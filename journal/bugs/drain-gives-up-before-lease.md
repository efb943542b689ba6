# A drain gave up before a long lease had ended

**Found by** an independent model tester of [the drain's deadline](drain-never-ends.md), which caused it.

**How it showed.** With a lease of 90 s and one abandoned fork, `admin drain` failed after 80 s.

**Cause.** It took the lease by which the client paces its renewals, which is at most 60 s.

**Fix.** It asks the drained server for the lease that is in effect there.

**Test.** `cli::draining::a_drain_outwaits_an_abandoned_fork_with_a_long_lease`, which fails on the program before the fix.

**Cost.** None.
