# A server with an old list of members had a live proposal given up

**Found by** an independent model tester, with the script `stale-server-gives-up-live-proposal`.

**How it showed.** A server paused for 2 s, in which a follower joined and a builder sealed a proposal there. A stranger's commit of that id reached the server as it woke, and the builder lost its fork and its proposal.

**Cause.** The search asked the members that the server knew, and all of those lacked the proposal.

**Fix.** Before a server gives a proposal up or calls it lost, it catches up with the log. If that brings a member which it has not asked, the answer is `unavailable`, and the client's repeat searches again.

**Test.** `a_server_that_has_not_heard_of_a_proposals_home_…` in the server's `proposals.rs`.

**Considered.** Catching up before each search, which would add a round trip to the leader to every first fork of a published proposal.
