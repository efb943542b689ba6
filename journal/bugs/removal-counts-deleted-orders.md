# A removal counted on an order whose file had been deleted

**Found by** an independent model tester.

**How it showed.** An order was deleted under the archive that stayed. `admin remove` let the other go, with the last copy.

**Cause.** [The inventory](../inventories.md) listed the files only at the start and at each pass of the scrub.

**Fix.** An archive lists them again each second, or for a hundredth of its time if that is less often.

**Cost.** Those listings. A deletion is still unknown until the next one, which with millions of files may be minutes away.

**Test.** The store's `orders::an_archive_misses_a_deleted_order_without_the_scrub`.
