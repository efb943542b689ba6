# A holder that was down admits a server that was revoked meanwhile

**Found by** an independent model tester. Rank 3.

**How it showed.** A holder started while it could reach no voter. A removed follower then read old leaves from it for its clients.

**Fix, in part.** A removed server [serves no client](removed-server-serves-revoked-client.md) any more. And a holder that starts asks each voter of its config for the revocations, where it waited for a leader. So the key works only while no voter that has applied the revocation answers. That costs one roster from each voter at a holder's start.

**Why that stands.** Take two histories in which the holder is down and its voters are then silent. In one, server 4 has replaced them, and is the only way on. In the other, 4 was revoked, and says the same with the same key. The holder has the same disk and hears the same in both. To refuse 4 in the second is to lose its extents in the first. These rules fail in that way, and were not built:

| Rule | Why not |
|---|---|
| Serve nobody before the first briefing | A leader briefs nobody while it is stuck in an entry, and after a restart of all it may need leaves for that. Each would wait for the other |
| Serve nobody before any server's roster | The revoked server can hail the holder and give its own |
| Serve nobody before a majority of its voters has answered | They may all have been replaced. And reads would stop without a majority |

**Tests.** `cli::retired_keys::a_holder_that_was_down_learns_a_revocation_from_a_voter_that_has_no_leader`, and `a_holder_that_was_down_admits_no_server_that_was_revoked_meanwhile`, which is expected to fail.
