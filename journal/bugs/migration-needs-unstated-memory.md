# A migration that lacked memory asked for disk

**Found by** an independent model tester.

**How it showed.** Six servers with 1 GiB each, which 0.3.0 ran well, stayed at 9 of 12 copies for good. `upgrade` warned of nothing, and `status` asked for 23 GB of disk with 74 GB free.

**Cause.** A holder takes one extent for each 230 MB of its memory for indexes, however few leaves it has. Both warnings knew only disk.

**Fix.** The planner's `Capacity` has that figure, and `upgrade`, the holders and `status` all use it. Whenever room is lacking, `status` also names a holder that is at the limit of its memory.

**What else was considered.** Charging an extent by its present size would let this migration end, but growth would then move extents.

**Cost.** None. The migration still waits until the operator acts.

**Test.** `cli::migration::with_too_little_memory_both_upgrade_and_status_name_that`.
