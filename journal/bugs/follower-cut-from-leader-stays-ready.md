# A follower that cannot call the leader stays ready

It stands.

**Found by** an independent model tester of the late fixes.

**How it shows.** Packets between one follower and the leader are dropped, and no others. The follower gets blocks and the tip through its relay, so it is ready. Each commit on it takes 10 s and is `outcome_unknown`. The client keeps away for about 12 s, and comes back. No answer is wrong.

**Cause.** A commit goes straight to the leader, and only a voter counts a leader that it cannot call as being cut off.

**Why it is not fixed.** No fix was written. To count it for followers too would also take them out of the tree of relays, and a follower marks any slow relay as a suspect, the leader included. To send the commit through the relay would be right, and is a change of the peers' protocol.

**Test.** `a_follower_that_is_cut_off_from_the_leader_alone_commits_or_says_so` in the replica's `followers.rs` is expected to fail.
