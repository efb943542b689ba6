# A removed server served a client that was revoked later

**Found by** an independent model tester of [removals that revoke](../certificates-and-membership.md), which caused it. Rank 1.

**How it showed.** A removed follower was left running. A client that was then revoked could still fork its blocks. So could one on a voter that was paused during its removal.

**Cause.** A revoked server hears of no later revocation. The leader tells it once to stop serving, but had forgotten a follower's address by then, and does not reach a server that is paused or cut off.

**Fix.** The leader keeps a leaver's address until it has told it. A leaver that was out of reach finds out by itself: a server that has lost the leader pings its peers each second, and a peer that refuses it as revoked now names its cluster. Only the server's own cluster stops it, so another at a dead member's address does not. A member that only had a wrong certificate serves again once it has caught up.

A server that stops serving also ends its forks at once, and its open connections after 5 s. Until then a client kept whatever it had opened.

| Not chosen | Why |
|---|---|
| Stop serving after some time without a leader | Every fork would end in a long outage of the majority |
| Have the leader repeat its farewell | It would dial dead addresses for ever, and must not trust a revoked server |
| Let a revoked server pull the list of revocations | A stolen key could read the clients' names |

**Costs.** Forks on a removed server end, so drain it first. A server without a leader sends about six pings a second.

**What cannot be known.** A server that reaches no member cannot tell a removal from a partition. Like any server that is cut off, it shows only blocks from before.

**Tests.** In the server's `revocation`: `a_removed_follower_serves_nobody_who_is_revoked_later`, `a_follower_that_was_out_of_reach_at_its_removal_…`, `a_member_that_had_a_revoked_certificate_for_a_while_serves_again`, and `another_cluster_at_a_dead_members_address_stops_no_server`.
