# A spell of full disk cost an archive witnesses for good

**Found by** an independent model tester.

**How it showed.** After its history's volume had been full, an archive had every block and no fault, but 24 of 30 blocks had no witness.

**Cause.** A failed write of an order was only logged.

**Fix.** An order that the history refuses is written beside the layer, and moved once there is room. `status` names the blocks whose orders are lost. See [the inventory](../inventories.md).

**Not chosen.** To let the block wait for the history's volume. The archive could fall behind the log, and lose whole blocks.

**Cost.** The data directory holds those orders meanwhile.

**Test.** The store's `orders::an_archive_whose_history_was_full_has_every_witness`.
