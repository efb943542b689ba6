# The first holder of a migration ended the forks of pruned blocks

**Found by** an independent model tester.

**How it showed.** A fork in use, one block behind the window, was lost when the first holder joined, though nothing had been folded.

**Cause.** The first floor is the window's oldest block, whatever is pinned, and a share of a strided base obeyed it at once.

**Fix.** A share obeys no floor until the base is spread, and that waits for the pins from before the first floor until they are overdue. The first floor itself is unchanged, since old entries must apply as before.

**Cost.** Such a pin can delay the end of a migration by `pin_deadline_ms`.

**Test.** `old_needs::a_migration_waits_…` in the planner's simulation covers the wait, and not the share's side.
