# A new leader dropped a held block that had been committed again

**Found by** an independent model tester.

**How it showed.** A client held a dropped block. After a hand-over, another committed the same content, and its guarded rewind dropped that 0.1 s after the hold.

**Cause.** A new leader waited for renewals only to drop numbers from before its time, while a hold covers blocks by their content.

**Fix.** [Holds are in the log](../holds-in-the-log.md), so every leader has them. Waiting for every block would have kept the timer.

**Cost.** One entry for each move of a hold.

**Test.** `a_hold_covers_a_twin_that_a_later_leader_commits`, in `held_heads.rs`.
