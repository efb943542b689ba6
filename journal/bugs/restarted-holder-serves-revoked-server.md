# A holder that was down admits a server that was revoked meanwhile

**Found by** an independent model tester. Rank 3.

**How it showed.** A holder started while it could reach no voter. A removed follower then read old leaves from it for its clients.

**Fix, in part.** A removed server [serves no client](removed-server-serves-revoked-client.md) any more. Its key still works on that holder, until the holder hears a leader.

**Why that stands.** Two rules were thought through, and neither was built.

| Rule | Why not |
|---|---|
| Serve nobody before the first briefing | A leader briefs nobody while it is stuck in an entry, and after a restart of all it may need leaves for that. Each would wait for the other |
| Serve nobody before any server's roster | The revoked server can hail the holder and give its own |

**Test.** `cli::retired_keys::a_holder_that_was_down_admits_no_server_that_was_revoked_meanwhile`, which is expected to fail.
