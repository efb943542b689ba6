# A follower that could not call the leader stayed ready, and failed each commit

**Found by** an independent model tester of the late fixes.

**How it showed.** Packets between one follower and the leader were dropped, and no others. The follower got blocks and the tip through its relay, so it was ready. Each commit on it took 10 s and was `outcome_unknown`. The client kept away for about 12 s, and came back. No answer was wrong.

**Cause.** A commit went straight to the leader, and only a voter counts a leader that it cannot call as being cut off.

**Fix.** A follower whose offer fails, or has no answer after a second, pings the leader. If that fails too it sends its offers to another voter, which passes them on, until the leader answers a ping again. See the replica's `raft/to_leader.rs`.

**A sibling.** A follower that had been removed stayed ready, though no client learns of it and it commits no proposal. It is now `cut_off`, and says why.

**Tests.** `…_commits_through_another_voter` and `a_follower_that_is_removed_…` in the replica's `followers.rs`.

**Cost.** The first commit after the cut takes 3 s longer, and each has one more hop. A commit that was sent to a leader which then answers no ping for 2 s may be logged twice, with one verdict. A change of members or of the leader that is given to such a follower still goes straight to the leader.

**Rejected.** Making the follower unready. That would take it out of the tree of relays, and each follower would have to watch the leader all the time.
