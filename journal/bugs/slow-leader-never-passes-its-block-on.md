# A slow leader's hand-overs kept its block from committing

**Found by** the first test of [large-block-deposes-leader](large-block-deposes-leader.md). Rank 2.

**How it showed.** A leader that counted as slow had an entry that needed several seconds on its link. It asked a voter to take over, was elected again, and asked again a second later. After 30 terms in 30 s the commit was still `outcome_unknown`.

**Cause.** A voter that is a few entries behind counts as fit. But it cannot win without those entries, so the old leader wins, and each election starts the entry's sending again.

**Fix.** A leader that is merely slow waits until the successor has all that its own log had when it began to wait, and begins to wait anew after each try. So an entry is sent again at most once.

**Not chosen.** To demand the whole log at the moment of the hand-over. On a fast chain a slow leader may never see such a moment.

**Test.** `faults::large_blocks::a_slow_leader_that_tries_to_hand_over_still_gets_its_block_out`.

**Cost.** A hand-over that failed is tried again after 1.5 s in place of 0.5.

**Not looked at.** A leader whose store cannot be written, or that hangs, hands over by other paths, which do not wait in this way.
