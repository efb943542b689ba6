# A removal counted on a block that was known to be damaged

**Found by** an independent model tester.

**How it showed.** `admin remove` of a stopped archive passed, while the only other one reported a block that it could not repair.

**Cause.** Only damaged first states counted against an archive.

**Fix.** A span with any known fault is left out of what an archive has sound. See [the inventory](../inventories.md).

**Not chosen.** To leave out only the damaged block. A read at a later one may pass through its layer.

**Cost.** No block of such a span counts until it is repaired. At first [a restart forgot the damage](restart-forgets-archives-damage.md).

**Test.** `cli::inventories::an_archive_with_a_damaged_block_is_not_counted_on`.
