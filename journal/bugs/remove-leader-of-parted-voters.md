# Removing the leader of parted voters began elections without end

**Found by** an independent model tester.

**How it showed.** The two other voters could not reach each other, which cost nothing. The leader's removal was accepted and never ended. There were 80 elections in 20 s.

**Cause.** The check asked only whom the leader reached. It then handed over to a voter that could not win, was elected again, and handed over again.

**Fix.** [One rule](../whether-voters-can-go-on.md) asks that a remaining voter and a majority can call each other. The hand-over asks again, so if the link breaks after the approval, the old leader goes on and the change waits.

**Cost.** None besides that rule's.

**Test.** `the_leader_of_voters_that_cannot_reach_each_other_is_not_removed` and `the_leadership_does_not_go_to_…` in `crates/replica/tests/cluster/quorum.rs`.
