# A sync or unwind that the socket refused had taken effect

**Found by** an independent model tester, by reading.

**How it showed.** With its marks file unwritable, as on a full disk, the socket refused a sync and then gave the new block as its tip. Unwinds, finality and the removal of history did the same.

**Cause.** Each changed the memory, and then saved it.

**Fix.** All go through one function, which saves the new marks and only then takes them. A refused sync may still have committed its block to the cluster, where the next one finds it.

**Cost.** None.

**Test.** `a change that cannot be saved is refused, and has no effect`, in `reorgs.test.mjs`.
