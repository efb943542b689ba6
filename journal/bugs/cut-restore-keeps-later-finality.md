# `restore --block N` kept later finality, and said that it had not

**Found by** an independent model tester.

**How it showed.** After block 10 came two blocks, a rewind to 10, `finalize 10` and a window of one. With a surviving voter named beside the followed backup, `restore --block 10` gave a chain that was final and pruned up to 10, and printed that finalizations were left out.

**Cause.** Any state whose tip was N passed for the state at N's commit, and the furthest of them won.

**Fix.** The source that reaches tip N with the fewest log entries wins. That is the commit itself whenever a log has it.

If no log has it, a state with that tip is all there is, and `restore` prints from where that is readable and up to where it is final.

**Not chosen.** To refuse such a state if it has changed since the commit. Its events cannot tell: a shorter window leaves none if finality was already further. And a rollup finalizes after nearly every commit, so the first block of most followed backups would be refused.

**Test.** `cli::restoring_from_several::a_survivor_that_went_back_to_the_block_brings_no_later_finality_into_a_cut`.

**Cost.** Such a restore works the backup's log out, where it copied the survivor's state.
