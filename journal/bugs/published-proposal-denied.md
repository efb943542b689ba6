# A published proposal was "gone" on one server while others kept it

**Found by** an independent model tester who checked clients' histories, with no fault.

**How it showed.** Once the block under a published proposal had left the window, a server with no copy answered `fork_not_found`. Three others still served it.

**Cause.** To copy a proposal, a server runs it on its base. It turned its own `block_pruned` into "the proposal is gone", just after a peer had said that it has it. The client then asked only the sealing server.

**Fix.** Once a peer has named itself as a holder, a base or a parent that this server lacks is `unavailable`, and the client goes round the servers. So is a commit that this server has yet to apply.

**Test.** `proposals::a_server_that_has_pruned_the_base_of_a_published_proposal_does_not_call_it_lost`. **Cost.** None.

**The checker** had excused the false `fork_not_found` on a pruned base, and so took the true `unavailable` for a needless error: the archives' fault tests failed. It excuses that too, but only
for a call that is tied to one server. A client that may choose must reach a holder.
