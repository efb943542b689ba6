# A published proposal was called lost while its holders were silent

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** Its home restarted, and the servers with copies were paused for 4 s. `proposal` and `commitProposal` said `fork_not_found`, and the same commit won afterwards. 0.2.0 does it too.

**Cause.** `locate` in the store's `proposal_transfer.rs` took a peer that gave no answer for one that lacks the proposal. A peer that could not read its chain index also said that it lacked it.

**Fix.** `fork_not_found` needs the word or the loss of every peer. Otherwise the answer is `unavailable`, and names the server. A peer is lost if it refuses connections, runs no store, or has sent no load report
to anyone for `lease_ms` and 10 s more. Reports are passed on, so one broken link is no silence, and a server that is itself out of touch judges nobody. The clients needed no change.
A peer now answers alike for a secret proposal and an unknown id. The search used to end early at a secret one, which would have shown as another error code.

**Tests.** `no_proposal_is_called_lost_while_…` in the store's `lost_proposals.rs`, `a_proposal_is_in_doubt_until_…` in the server's `proposals.rs`, and "a published proposal is not called lost while its holders are paused" in TypeScript.

**Cost.** For 70 s after a machine falls silent, a proposal that is really lost is `unavailable`. An unpublished one whose home lost power used to be `fork_not_found` after 6 s.

**Considered.** Having a cut-off server drop its proposals. A minute without a majority would then lose all that wait to be committed. No bound at all: no pipeline could then learn of a loss until the dead machine was removed. Leaving the home's silence to the client: the home may have the last copy.

## Behind a long partition

**How it showed.** That bound rested on time. A holder was cut off for over 70 s, while a client on its side renewed the lease. The others called the proposal lost, and its commit won after the partition.

**Fix.** Time now decides only when to stop waiting. The server that was asked then logs `Command::GiveUp`, and says `fork_not_found` on that verdict. The chain refuses any later commit of the id, also one that was in flight.
The holder ends its copy when it applies the entry, and a server that has applied it takes no copy from one that has not. A removed server that may still run is treated as a silent one.
The verdict is kept under an attempt id that is derived from the proposal's, so the chain has no new table. If a server that answers has the proposal as a secret, another id is given up in its place: a stranger's question neither ends it nor shows that it exists.

**Tests.** `a_proposal_that_is_called_lost_behind_a_long_partition_is_never_committed` in the server's `proposals.rs`, and `a_proposal_whose_holder_is_away_…` in the store's `lost_proposals.rs`.

**Cost.** One log entry and one kept verdict for each id that is asked for in vain while a server is away. Readers can cause 4,096 on a server, and then one a second; past that they get `unavailable`. The log and the chain file each have a new variant.

**Refused connections** were at first still taken as proof that nothing runs there. A firewall that rejects packets then gave the same wrong answer. Now they only shorten the wait, to 3 s in which nobody has heard the server.
So a proposal that died with its server is `unavailable` for those 3 s, which a client's own retries cover. The test is `…_behind_refused_connections_is_never_committed`.

**Rejected.** Giving a proposal up at the first refused connection. One wrong `dial` address would then let a client's own question end its live secret proposal.
