# A block that was acknowledged as the disks filled had no witness

**Found by** an independent model tester.

**How it showed.** Other programs filled all voters' disks during a commit. It succeeded, and its witness was `block_pruned` everywhere.

**Cause.** The reserve served the log and the layer but not the order, whose failure was only logged.

**Fix.** No store applies a block without its order. The order may use the reserve, and the leader counts it in the room that a block takes. See [the inventory](../inventories.md).

**Cost.** A block needs more free room, by twice its entry's size. A server that cannot write to `orders/` falls behind, as if that were `layers/`.

**Test.** The store's `orders::no_block_is_taken_without_its_order_which_may_use_the_reserve`.
