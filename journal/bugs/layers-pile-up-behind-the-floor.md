# Layers piled up behind the floor, past the disk's room and with no refusal

**Found by** [porting the tests](../tests-of-the-strided-base.md) of the strided base, and reading what each one guarded. It was never released.

**Cause.** The floor passed a laggard only by the budget for pins, however little disk was spare. And commits were refused only if half of an extent's holders were silent, and not if they answered but did not fold.

**Fix.** Layers are overdue once they take more than the leader's disk has to spare. Commits are refused at twice the budget, whatever the holders say.

**Tests.** `layers_are_overdue_past_…` and `blocks_are_refused_while_the_floor_stands_still_…` in the store's `faults/extents/fork_servers.rs`.
