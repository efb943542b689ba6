# A mirror exited on one voter's word

**Found by** an independent model tester. Rank 2.

**How it showed.** A mirror's links to two voters were cut, while the third came back with a new disk. The mirror was one block behind, and exited.

**Cause.** It had a follower's 2 s of patience with silent voters. But a follower then copies the state, and a mirror ends.

**Fix.** Before it exits, a mirror learns the present voters, and each must say that its log is too short. The time for a repair likewise counts only while some server answers. That part has no test.

**Cost.** Beside a dead voter, a mirror that really is too far behind stays up and unready until that voter is back or replaced.

**Test.** `server::mirrors::a_mirror_waits_for_silent_voters_whose_logs_may_reach_back`.
