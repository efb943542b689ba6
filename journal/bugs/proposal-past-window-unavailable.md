# A proposal whose base had left the window was `unavailable` where it had no copy

**Found by** an independent model tester. Rank 3.

**How it showed.** Of six servers, only its three keepers could read it. A mirror's clients had no other server to turn to.

**Cause.** A copy runs the proposal's steps on its base, which only the servers that had the proposal pinned.

**Fix.** A publish tells every server the proposal's parent, and mirrors get that with their news of publications. Each pins that block until the proposal is committed or given up (`proposals/bases.rs`).

| Rejected | Why |
|---|---|
| Answer `block_pruned` | Clients take that as final, though a server has the proposal |
| Give the proposal up | That ends forks which are in use |
| Copy it to every server before the base goes | Each loser would take memory everywhere |
| Name the proposal in its announcement | There is none for a large block, or for a fork that was published before its seal |
| Pin what the log lists | The log lacks the base, and runs two seconds behind |

**Test.** `server::mirrors::every_server_reads_a_published_proposal_whose_base_…`, and Python's of that name.

**Cost.** One small message to each server for a published proposal, which nothing waits for. A proposal that outlives the window keeps layers on all servers, within the budget and the deadline for pins. So does one that was lost before the log listed it. A server that was down at the publish, or has restarted since, still says `unavailable`.
