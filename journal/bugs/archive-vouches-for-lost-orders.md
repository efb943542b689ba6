# An archive vouched for orders that it lacked

**Seen** when `an_archive_is_removed_only_once_another_has_the_orders_…` failed once: `admin remove` let the last archive with old blocks' orders go, so their witnesses were lost for good.

**Cause.** [The earlier fix](removal-outruns-the-orders.md) set a flag when a round of gathering ended, and nothing cleared it. But a round sees only the blocks and the peers that its server knows of just then, and the next round came an hour later.

- A killed archive may start again at block 0, where a round ends at once. So does every new cluster's first round. An order that it then failed to save, as on a full disk, went unnoticed. With the disk broken before the first block, the removal passed in 3 runs of 3.
- An archive that starts again does not yet know who has joined meanwhile. It can conclude that nobody has an order. The test of that stalled in 1 run of 3 on the old build.

We cannot tell from the failed run's output how it went, but only the first fits that test.

**Fix.** A round records how many orders had been lost when it began, and whom it asked in vain. It vouches for the archive only while no further order is lost and no further peer is known. Otherwise another round starts within a second, while the voters still have the block. An order that the scrub removes counts as lost too, which the earlier fix had left open.

**Not chosen.** To report the newest block that has been checked, and compare it with the window's start. On a fast chain with a short window, that would always lag and refuse for no reason.
