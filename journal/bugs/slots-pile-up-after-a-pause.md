# After a pause, slots piled up on one tip

**Found by** an independent model tester. With 30 builders and 300 validators at 80% of the period, all servers were paused for five periods. Of the next 24 slots, 10 to 15 made no block.

**Cause.** Builders waited only one period for a late block, so every overdue slot built on the same tip, and they shared the cores.

**Fix.** Builders [build one block at a time](../one-block-at-a-time.md), and [stop a build that cannot win](../overlapping-slots.md). The tester's script passed its one run with the first rule alone, and all three with both. In those, 24, 23 and 24 of the 24 slots made a block, and 1, 21 and 1 were missed, on a busy machine. In the second, slots were on time again after one, and [then fell late](slots-stay-late-after-overload.md).

**Tests.** Those in `tools/bench/src/worker/late.rs`. Three of them failed without the second rule.
