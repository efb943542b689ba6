# A restore dropped a revocation that a gathered state had

**Found by** an independent model tester.

**How it showed.** A state was gathered with `--block`, and named beside a survivor that had stopped before a revocation. The restore said that every revocation was kept, and the revoked client committed.

**Cause.** It took the revocations of the source that was furthest in the log. A gathered state has later ones than its position.

**Fix.** It keeps the union of all sources' revocations.

**Test.** `cli::restoring_from_several::a_revocation_that_only_a_gathered_state_has_is_kept_beside_a_further_survivor`, which fails on the program before the fix.

**Cost.** None. Limits have no union, so they are still those of the furthest source.
