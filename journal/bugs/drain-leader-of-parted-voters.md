# A drain let the only voter stop that reached both others

**Found by** an independent model tester.

**How it showed.** The link between the two other voters was cut. `admin drain` of the leader succeeded, and nothing was committed after its stop.

**Cause.** The drain counted the voters that were ready, which says only that each reaches the present leader.

**Fix.** It uses [the same rule](../whether-voters-can-go-on.md) as a removal.

**Cost.** None besides that rule's.

**Test.** `the_leader_of_voters_that_cannot_reach_each_other_is_not_drained` in `crates/replica/tests/cluster/quorum.rs`.
