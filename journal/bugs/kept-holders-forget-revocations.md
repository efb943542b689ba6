# Restoring a kept holder erased the revocations that other hosts needed

**Found by** an independent model tester, beside [a related bug](restore-drops-holders-revocations.md), whose file has more.

**How it showed.** A revoked client committed, or the founders refused each other, by the order in which hosts were restored.

**Cause.** The holder's next stamp began with an empty list.

**Fix.** A holder keeps the list of each cluster that it has served.

**Test.** `a_kept_holder_that_is_restored_first_still_gives_its_revocations`.

**Cost.** Those names in its stamp.
