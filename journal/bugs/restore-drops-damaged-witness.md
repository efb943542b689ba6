# A restore dropped a damaged order, and said "verified"

**Found by** an independent model tester.

**How it showed.** `verify` refused a backup with a flipped bit in `orders/5`. `restore` took it, and block 5 had no witness.

**Cause.** `Orders::read` gave `None` for a damaged file.

**Fix.** The source's inventory lists it as damaged. The restore fails unless another source has it, or `--allow-missing-witnesses` is given. See [the inventory](../inventories.md).

**Cost.** A file that was deleted from a backup is only named, since it looks like one that the cluster never had.

**Test.** `cli::inventories::a_damaged_witness_fails_a_backup_and_a_restore_unless_another_source_has_it`.
