# One slow save of a vote stopped elections for four times as long

**Found by** an independent model tester of hangs.

**How it showed.** The leader died, and one sync stalled for 8 s on each other voter. There was no leader for 42 s.

**Cause.** So that an election on slow disks is not cut short by the next, a voter does not campaign for four times as long as its last vote took to save. That had no cap.

**Fix.** The wait is at most 10 s, which is now also how long a candidate waits for a vote.

**Test.** `replica`: `hangs::one_slow_save_of_a_vote_delays_elections_only_briefly`. Its first form stalled both voters, and passed without the fix, because only one of them had begun to save a vote.

**Cost.** None. The tester's case still has no leader for 17 s, of which 8 are the stall.
