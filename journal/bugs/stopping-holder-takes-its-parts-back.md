# A holder that was stopping began to fetch the parts that it had handed over

**Found by** `faults::growth`, which failed once when `verify` had learned to [miss a part](verify-passes-old-backup-without-a-part.md).

**How it showed.** After a clean stop, a holder's directory did not verify: two parts that it had handed over six seconds before were missing, with no note of who had them. Nothing was lost, and the next start would have handed them over again.

**Cause.** A server that stops discards its store, and then syncs it. In between it lists the members by its config, which names no other follower. The store still ran, took the new holder to have left the cluster, and dropped its note. A slow sync makes that likely.

**Fix.** A store's members include those of the position that was just discarded.

**Test.** `a_store_that_is_closing_still_has_the_followers_for_members` in the replica's `roster.rs`. It tests the rule, and only `faults::growth` meets the race.

**Cost.** None.
