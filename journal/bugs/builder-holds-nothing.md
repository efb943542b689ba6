# An adapter that only committed held nothing

**Found by** an independent model tester, from reading.

**How it showed.** It forked and committed, with no status or sync. Another node's block of a later slot dropped its commit.

**Cause.** `noteCommit` did nothing for a node without a head.

**Fix.** The commit becomes its head, and is held before `commit` returns.

**Test.** `an adapter that only commits holds its block…`.

**Cost.** Such an adapter holds up a reorg until it unwinds or is closed.
