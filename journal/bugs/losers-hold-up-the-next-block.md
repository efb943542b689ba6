# Losers of a large race kept the next block waiting for 5 s

**Found by** an independent model tester of the core, by reading.

**How it showed.** In a test, with 40 commits on one base and a majority of the stores stalled. Those past the 32nd were refused as `overloaded` after 5 s, and the next block waited behind them.

**Cause.** Commits that wait for the voters [keep their order](waiting-commits-starve.md), also those on a base that another has taken.

**Fix.** Such a commit gives up its turn when it must wait.

**Test.** `replica::lag::losers_of_a_race_that_wait_for_the_stores_do_not_hold_up_the_next_block`.

**Cost.** None.
