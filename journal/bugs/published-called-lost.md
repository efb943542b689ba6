# A published proposal was called lost while its holders were silent

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** Its home restarted, and the servers with copies were paused for 4 s. `proposal` and `commitProposal` said `fork_not_found`, and the same commit won afterwards. 0.2.0 does it too.

**Cause.** `locate` in the store's `proposal_transfer.rs` took a peer that gave no answer for one that lacks the proposal. A peer that could not read its chain index also said that it lacked it.

**Fix.** `fork_not_found` needs the word or the loss of every peer. Otherwise the answer is `unavailable`, and names the server. A peer is lost if it refuses connections, runs no store, or has sent no load report
to anyone for `lease_ms` and 10 s more. Reports are passed on, so one broken link is no silence, and a server that is itself out of touch judges nobody. The clients needed no change.
A peer now answers alike for a secret proposal and an unknown id. The search used to end early at a secret one, which would have shown as another error code.

**Tests.** `no_proposal_is_called_lost_while_…` in the store's `proposal_rules.rs`, `a_proposal_is_in_doubt_until_…` in the server's `proposals.rs`, and "a published proposal is not called lost while its holders are paused" in TypeScript.

**Cost.** For 70 s after a machine falls silent, a proposal that is really lost is `unavailable`. An unpublished one whose home lost power used to be `fork_not_found` after 6 s.

**What is left.** The bound rests on time. A holder that is cut off from every server for over 70 s, while a client on its side renews the lease, still has a proposal that the others call lost.
Its commit wins after the partition. `a_proposal_that_is_kept_alive_behind_a_long_partition_is_not_called_lost` in the server's `proposals.rs` shows that, and is expected to fail.
A cut-off server cannot tell whether the others have a majority. So a fix needs the loss to be recorded in the log, where the commit would meet it. That was not tried.

**Considered.** Having a cut-off server drop its proposals. A minute without a majority would then lose all that wait to be committed. No bound at all: no pipeline could then learn of a loss until the dead machine was removed. Leaving the home's silence to the client: the home may have the last copy.
