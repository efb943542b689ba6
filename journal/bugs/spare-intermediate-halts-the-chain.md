# A spare intermediate certificate halted the chain for a minute

**Found by** an independent model tester.

**How it showed.** With the old and the renewed intermediate in the files, all were refused from the end of the old.

**Cause.** The fix of [retired-authority-stays-connected](retired-authority-stays-connected.md) took the earliest end of all certificates sent, used or not.

**Fix.** A chain ends at the first such time after which it no longer verifies.

**Test.** `server::own_authority::a_client_with_a_renewed_intermediate_outlasts_the_old_one`.

**Cost.** None.
