# A restore applied a log to blocks that had been renumbered

**Found by** an independent model tester.

**How it showed.** By reading, and then in a test of `Survivors`. A gathered directory was named beside a later survivor, whose store was behind it and whose log went further. On real processes that store had been ahead, and the restore was right.

**Cause.** Gathering renumbers the blocks in doubt. The later commits name the old numbers as their bases, so each would lose, and the restore would succeed without them.

**Fix.** The stamp records a renumbering. A log that goes on from such a state is refused, with the advice to name the survivors themselves.

**Test.** `no_log_is_applied_to_a_state_whose_blocks_have_other_numbers_by_now` in `replica/src/survivors/tests.rs`.
