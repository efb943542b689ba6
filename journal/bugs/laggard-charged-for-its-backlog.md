# Commits waited for a far-behind voter's whole backlog if its disk was modest

**Found by** a model, reading the code.

**How it showed.** Only in a test of the [intake](known-6-lag-outage.md). A voter that was 500 blocks behind and needed counted for no block, unless it had room for twice all their layers.

**Cause.** It was charged for every block that it had yet to apply, though it folds old layers as it writes new ones.

**Fix.** It is charged for all those entries, and for the newest 16 layers. It measures again as it goes, and each new block needs it to have gained.

**Test.** `raft::intake::tests::a_voter_that_is_far_behind_needs_room_for_its_entries_and_only_the_newest_layers`.

**Cost.** If its disk cannot hold the backlog, commits are refused only when it runs short, and it is then further from the tip.
