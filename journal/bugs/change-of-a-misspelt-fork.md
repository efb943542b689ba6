# A script committed without a change whose fork's name was misspelt

**Found by** an independent model tester, with the script `misspelt-fork`.

**How it showed.** A script spent on the fork `A`, wrote the credit on `a`, and committed `a`. The block had the credit alone, and `run` exited 0.

**Cause.** The [refusal](script-commits-refused-spend.md) counted only against the name as it was written.

**Fix.** A change that names no live fork counts against every live fork. The exception is a fork that the store has refused to make, since its lines are where they were meant to be.

**Test.** `cli::scripts::a_change_of_a_misspelt_fork_holds_all_back_but_not_one_of_a_fork_that_was_refused`.
