# A removed server served a client that was revoked later

**Found by** an independent model tester of [removals that revoke](../certificates-and-membership.md), which caused it. Rank 1.

**How it showed.** A removed follower was left running. A client that was then revoked could still fork its blocks. So could one on a voter that was paused during its removal.

**Cause.** A revoked server hears of no later revocation. The leader tells it once to stop serving, but had forgotten a follower's address by then, and does not reach a server that is paused or cut off.

**Fix, in part.** The leader keeps a leaver's address until it has told it.

**What stands.** A leaver that is out of reach just then. It shows only blocks that the client could read before, and takes no change of the chain.
It could stop by itself when a peer refuses it as revoked. But another cluster at a dead member's address refuses it in the same words, so that must not end a sound member's service. Not tried yet.

**Tests.** In the server's `revocation`: `a_removed_follower_serves_nobody_who_is_revoked_later`, and `a_follower_that_was_out_of_reach_at_its_removal_…`, which is expected to fail.
