# A holder that was down served a server that was revoked meanwhile

**Found by** an independent model tester. Rank 1.

**How it showed.** A holder started while it could reach no voter. A removed follower, which had not heard of its removal either, then read leaves from it for its clients.

**Cause.** A holder served as soon as its files were open, with the revocations in its own stamp.

**Rule.** After a start, a holder gives out nothing of its extents, and takes no drain, until it knows that the caller is not revoked (`raft/admission.rs`). [Fork servers do the same](restarted-voter-feeds-revoked-server.md).

1. It serves all once a voter has given it a roster with every entry that was acknowledged before the request. That takes a leader, so a revoked server has none to give.
2. Until then it serves only voters, by the longest log of those that answer, and only once [sound logs](emptied-voter-vouches-for-revoked.md) from every majority have. A voter may need leaves to apply its log after a restart of all. This step takes no leader and no applied entry, so neither waits for the other.

It asks the voters of its config and those that they name. With no voters saved, it also asks any server that hails it or [introduces itself](replaced-voters-deadlock-a-restart.md). Pings and status are answered throughout, and the holder is not ready.

**Why 0.5.0 called it unfixable.** It compared two histories in which the holder's voters are silent: server 4 has replaced them, or was revoked. But 4 does not say the same in both. Only a leader with a majority confirms a roster.

**Not chosen.**

| Rule | Why not |
|---|---|
| Serve nobody before the first briefing | A leader briefs nobody while it is stuck in an entry, and may need leaves for that |
| Serve the voters of its config at once | One of them may be the revoked server |
| Serve all once a majority has given its roster | None of them may have applied the revocation yet |
| Serve voters once a leader is confirmed | It would rest on no election ever needing a leaf |

**Cost.** Two calls to each voter at a start. A holder that starts while there is no majority serves no reads until there is one. The holders that kept running do, as before.

**A program that forges a voter's answers** with a revoked key still got past this. [That has a rule of its own](starting-server-believes-a-forger.md).

**Tests.** `cli::retired_keys::a_holder_that_was_down_serves_no_server_that_was_revoked_meanwhile` failed before. It replaces one that was expected to fail, which asked only whether a connection was taken. Also `a_holder_that_starts_serves_a_voter_that_needs_leaves_to_catch_up`, `a_holder_that_was_down_learns_a_revocation_from_a_voter_that_has_no_leader`, and the unit tests in `admission.rs`.
