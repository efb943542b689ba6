# Nobody is elected if only a leaving voter has the last step of its change

It stands.

**Found by** the model of the catch-up rule, while it checked the fix of [lone-voters-old-disk](lone-voters-old-disk.md). No running cluster has shown it.

**How it shows.** One of two voters is replaced. Only the leader and the leaver have the change's last step when the leader loses its disk. With all three up, nobody can be elected. Nothing is lost.

**Cause.** The leaver's log is the longest and makes it no voter, so it does not campaign. The others are still in the joint step and need its vote, which it refuses to a shorter log. That can happen whenever half of the old voters or more leave in one step.

**Why it is not fixed.** Raft's own answer is to let a server campaign until its removal is committed. That changes who may lead, which the survey's safety argument rests on. No fix was tried.

**Test.** `replica::raft::model::a_leader_may_lose_its_disk_while_one_of_two_voters_is_replaced` is expected to fail, and prints the steps.
