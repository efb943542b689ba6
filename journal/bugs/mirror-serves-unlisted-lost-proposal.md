# A mirror serves a proposal that was lost before the log listed it

**Found by** an independent model tester. Rank 3, and a sibling of [an earlier bug](lost-proposal-is-read-again.md).

**How it shows.** A mirror's client reads a proposal, and all its keepers restart within about 2 s of the publish. The cluster says `fork_not_found`. The mirror, though it has caught up, still describes, reads, forks and witnesses it. The values are right.

**Cause.** The log never listed it, so `proposal_or_give_up` finds the loss certain, and answers a look without an entry. A mirror answers no [roll call](../who-has-a-proposal.md), so it keeps its copy for as long as that is used. Only a commit's refusal logs the loss.

**It stands.** No fix was built. To log each such look would let readers write an entry for any unknown id. A mirror should ask the cluster again about each copy that the log does not list, which is a new mechanism.

**Test.** `server::mirrors::a_proposal_that_was_lost_before_the_log_listed_it_…`, which is expected to fail. A heartbeat may list the proposal first, so it has up to 20 rounds.

**Cost.** A mirror's clients can go on building on a proposal that the cluster has lost.
