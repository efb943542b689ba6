# A proposal whose base has left the window is `unavailable` where it has no copy

**Found by** an independent model tester. Rank 3. It stands.

**Cause.** A copy runs the proposal's steps on its base, which only the servers that have the proposal pin.

**What was considered.** Nothing was built.

| Option | Why not |
|---|---|
| Answer `block_pruned` | Clients take that as final. Now they move on to a server that has the proposal, and succeed |
| Give the proposal up | That ends forks which are in use |
| Copy it to every server before the base goes | Each loser would take memory and a pin everywhere |

**Test.** Python's `test_every_server_reads_a_published_proposal_whose_base_has_left_the_window`, which is expected to fail.
