# A backup or a restore only warned when its source failed during the orders

**Found by** reading, in an earlier review.

**How it showed.** The command exited 0, and the copy lacked the witnesses of all older blocks.

**Cause.** `copy_orders` logged its first failed batch, and stopped.

**Fix.** It goes on past a failure, tries three rounds, and returns what it still lacks. The command then fails, and a backup can be resumed. See [the inventory](../inventories.md).

**Cost.** Two seconds of retries before such a failure.

**Test.** `cli::inventories::a_backup_takes_the_witnesses_…` has a source that is down, and `a_damaged_witness_fails_…` one that fails a single order.
