# A script committed without a change that was both unreadable and astray

**Found by** an independent model tester.

**How it showed.** With `fork` and `tree` swapped, a spend was refused, its credit was committed, and `run` exited 0.

**Cause.** Only a line that parsed was counted against all forks for naming no live one.

**Fix.** `note_refusal` decides that for every refused change. A line with `leaves` is a change whatever its op.

**Test.** `cli::scripts::a_change_that_is_both_astray_and_unreadable_holds_all_back`.

**Cost.** None.
