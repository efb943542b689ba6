# A hold that was refused as `unavailable` took effect

**Found by** an independent model tester.

**How it showed.** A majority stalled after a release had reached the log. The call failed, the entry committed later, and a guarded rewind dropped the block.

**Cause.** The server turned `outcome_unknown` into `unavailable`, and the Rust client took a lost answer for a failure.

**Fix.** Both say `outcome_unknown`. The adapter still reports `unavailable`, since it repeats the hold itself, and its caller's change was never sent.

**Test.** `server::held_heads::a_hold_whose_answer_is_lost_is_not_called_failed`, which covers the client's part.

**Cost.** None.
