# A mirror had no witness for the window that it had copied

**Found by** an independent model tester.

**How it showed.** Each was `unavailable`, with "a mirror may not ask that".

**Cause.** A copy brought no orders, and a mirror was not allowed to ask for one.

**Fix.** A copy brings them, and a mirror may ask for a committed block's order. The log gives it the same steps. See [the inventory](../inventories.md).

**Cost.** None.

**Test.** The store's `orders::a_copy_has_the_witnesses_…` covers the copy, though not by a mirror.
