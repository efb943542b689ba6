# A client whose forks filled its share could not connect to resume them

**Found by** `greedy_clients_cannot_take_a_server_past_its_memory`, which had begun to fail in about one run of three.

**How it showed.** A reader opened forks until the server refused, and sent to all at once. Its connection was reset for its unread requests, as is meant. Every new connection was then refused for lack of memory, until the forks' leases would have run out.

**Cause.** A connection needs memory like a fork, and the forks had it all. They could be neither resumed nor closed without one. The rule is old; we did not find which change made the test meet it.

**Fix.** A client that has forks and no connection always gets one, and one call, and the next review makes room. A fork's stream that finds no room as a call takes it from the headroom of messages until it has said what it wants: with the connection alone, the resumes were refused and the test failed as often. That review took the largest holder first, which is the connection while the forks are empty. It now takes forks first, as limits.md always said.

**Test.** `a_client_whose_forks_fill_its_share_…` and `a_client_that_gives_way_loses_its_forks_before_…` in the server's `reclaim.rs`. For the resumes, `forks_that_fill_a_share_are_resumed_…` in `small_server.rs`.

**Cost.** The account can pass its limit by 160 KiB for each such identity, until the next review.

**Since changed.** One connection [was too few](full-share-behind-dead-connection.md), and [proposals need the same](proposals-lock-out-their-committer.md).
