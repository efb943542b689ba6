# A mirror serves a proposal that was lost before the log listed it

**Found by** an independent model tester. Rank 3, and a sibling of [an earlier bug](lost-proposal-is-read-again.md).

**How it shows.** A mirror's client reads a proposal, and all its keepers restart within about 2 s of the publish. The cluster says `fork_not_found`. The mirror, though it has caught up, still describes, reads, forks and witnesses it. The values are right.

**Cause.** The log never listed it, so `proposal_or_give_up` finds the loss certain, and answers a look without an entry. A mirror answers no [roll call](../who-has-a-proposal.md), so it keeps its copy for as long as that is used. Only a commit's refusal logs the loss.

**Fix.** An unlisted proposal is called lost only by a roll call that ends after its last offer. So a copy notes how many roll calls had been answered when it was asked for. If a mirror has applied a later one, and the log does not list the proposal, the next call asks the keepers again. If none offers it, the mirror answers as if it had no copy. That question renews no lease in the cluster, and open forks go on.

**Rejected.** To log each such look would let readers write an entry for any unknown id. To ask at every call would add a round trip to each validator's slot.

**Test.** `server::mirrors::a_proposal_that_was_lost_before_the_log_listed_it_…`. A heartbeat may list the proposal first, so it has 20 rounds.

**Cost.** One round trip after a roll call, for a copy that is still not listed. A mirror that is cut off just then says `unavailable` for it.
