# Nobody was elected while a newcomer had the longest log

**Found by** the model of [`admin lost`](../lost-voters.md), which had been given an exception for it. It was never seen on real processes.

**How it showed.** A leader logs the joint step that adds a fourth voter, and falls. The next sends its first entry only to the newcomer, and dies. The first needs the newcomer's vote, which refuses a shorter log. The third needs the first's. The newcomer may not campaign.

**Cause.** Raft compares logs even for a server that its own log gives no vote.

**Fix.** A newcomer that has caught up, and has applied the entry that names it, votes for any log that is as new as that entry. Such a candidate is in the joint step, so it also needs a majority of the old voters, who have all that is committed.

**A wrong guess.** At first any log would do. But a voter that was removed and is added again could then elect one that still has the old voters.

**Cost.** None known.

**Tests.** The model's `any_member_may_be_named_while_the_voters_and_the_leader_change`, now without the exception, and `a_newcomer_with_the_longest_log_votes_for_any_that_has_its_voters`.
