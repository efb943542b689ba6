# A hold was acknowledged, and a rewind that was already logged then dropped its block

**Found by** an independent model tester.

**How it showed.** With syncs of 1.5 s, a hold succeeded, a later `Tip` still gave its block, and then the guarded rewind won.

**Cause.** The leader looked at the holds before it logged the rewind, and a hold waited only for committed entries.

**Fix.** [Holds are in the log](../holds-in-the-log.md), and a rewind is judged as it is applied, so the log orders the two. A lock from the look to the verdict would not have outlasted its leader.

**Cost.** One entry for each move of a hold.

**Test.** `a_block_that_is_the_tip_after_its_hold_is_not_dropped_by_a_racing_rewind`, in `held_heads.rs`.
