# Nobody was elected if only a leaving voter had the last step of its change

**Found by** the model of the catch-up rule, while it checked the fix of [lone-voters-old-disk](lone-voters-old-disk.md). No running cluster has shown it.

**How it showed.** One of two voters is replaced. Only the leader and the leaver have the change's last step when the leader loses its disk. With all three up, nobody can be elected. Nothing is lost.

**Cause.** The leaver's log is the longest and makes it no voter, so it does not campaign. The others are still in the joint step and need its vote, which it refuses to a shorter log.
By its source, openraft closes the leaver's stream as it appends that step, so only a race could deliver it. The leaver could also copy it with the tail of a voter whose disk is full.

**Fix.** Neither a leader nor such a voter gives entries to a server that its log has removed. To Raft that is only a lost message.

**Test.** `raft::model::a_leader_may_lose_its_disk_while_one_of_two_voters_is_replaced` holds with that rule and fails without it, and `raft::network::tests` shows that a leader keeps to it. The tail's side has no test but the model.
One more case lets a leaver have that step, as a log of 0.2.0 may, and loses nothing.

**Cost.** None.

**Considered.** Raft's own answer, which lets a server campaign until its removal is committed. It changes who may lead, on which the survey's safety rests.
