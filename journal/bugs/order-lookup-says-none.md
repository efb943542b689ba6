# A header that could not be read denied its block's order

**Found by** reading, in an earlier review. An independent model tester then showed it.

**How it showed.** While a bit of an archive's `chain` was stuck, a new archive was told that one block had no order. It vouched for having all, and `admin remove` let the only copy go.

**Cause.** `order_to_lend` turned every failed look-up into `None`, and `Orders::read` did the same for a damaged or unreadable file. The question for the oldest order also had no guard against hung reads.

**Fix.** Both answer present, absent or failed. The question for the oldest order is gone, and the inventory that replaces it has the guard. See [the inventory](../inventories.md).

**Cost.** A witness whose every copy is damaged is `corrupt`, where it was `block_pruned`.

**Test.** The store's `orders::a_header_that_cannot_be_read_denies_no_order`, and `calls_about_old_blocks_whose_reads_hang_are_answered`.

Its test failed once in its set-up, since the header that it damages was still in memory. It now commits one more block, and waits until the header is read from the file.
