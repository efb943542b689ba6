# Holders that were folding were given up as failed

**Found by** `deploy/holder-trials.py loss 12`, whose last eight slots were late. [The trials](../trials-of-the-holders.md#why-the-slots-after-a-loss-were-late) have the figures.

**How it showed.** With `dead_after_ms=5000`, the first fold made nine of twelve sound holders report that they had "got nothing done for 5 s". The leader gave all their extents to the other three. The nine were done
20 s later, but the copying went on, and then had to be undone. No answer was wrong and no copy was lost.

**Causes.** There were three, and each has its own fix.

| Cause | Fix | Not taken |
|---|---|---|
| A fold's only mark of progress is its block, which moves at its end | Work counts as stalled only up to its last failure, or once it has stood still for a minute. A full disk is found as soon as before | Finer marks, such as the bytes written. A sync shows none, and a fold that fails for ever moves them for ever |
| Holders [take turns](../rehearsals.md#folds-in-turn) only if the floor is sure to wait. That was tested as `overdue + 8 <= drop_to`, which is false at a chain's first fold and after any long pause. So all folded at once, here on one disk | A holder may wait while the layers that it needs itself have used under half of the deadline and the budget for pins | An exception for block 0, which leaves the pause |
| An extent that was being fetched could not be reassigned, though its old holder was back and still had it | A move that needs no fetch does not wait for the extent to be settled. It is one that the planner would have made afterwards, so moves still come to an end | Always giving it back, which would also undo every deliberate move |

At the default of ten minutes only the last two could show. In the simulator, nine holders that were 30 s too late cost 201 fetches for their 105 extents, and now at most ten.
Where the planner would have left the extents on the spare, the spare still fetches them all.

**Test.** `a_slow_duty_is_stalled_only_by_failing_…` beside the holder's clock, and the simulator's `holders_take_turns_at_a_chains_first_fold_…` and `holders_that_return_just_after_…`.
