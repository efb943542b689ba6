# Commits that waited for the voters were starved by later ones

**Found by** our own run of the suite on a busy machine with 15 ms added to each sync, where `faults::pruning` got five `overloaded` with no fault. The leader's [gate](known-6-lag-outage.md) had brought it in.

**Cause.** From reading, two things. Waiting commits polled, the newest every 1 ms and the oldest every 25 ms, so the oldest lost. And a commit counted as a rival only of the one just before it, so late losers of two races, coming in turn, each used up one of the 8 blocks.

**Fix.** Waiting commits take turns. One on any base that was taken since the last rewind is a rival.

**Tests.** `late_commits_of_earlier_races_are_no_blocks` in the intake's tests, and `replica::lag::commits_that_wait_for_the_stores_are_taken_in_the_order…`.

**Cost.** None seen.
