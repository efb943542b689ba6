# A new archive never had its first blocks' witnesses

**Found by** an independent model tester.

**How it showed.** An archive that joined a moving chain served up to a window of blocks without witnesses. So did a follower that was made an archive.

**Cause.** A copy of the state took layers but no orders, and the peers had pruned those before the archive asked. A follower's `orders/` was never moved into its history.

**Fix.** A copy takes each lent layer's order, and the donor's session keeps those that pruning deletes. An archive reads both places, and moves what is beside its layers into its history. See [the inventory](../inventories.md).

**Not chosen.** To map every order when the window is lent. Twenty sessions of a long window would use up the process's mappings.

**Cost.** Each layer of a copied window takes one more request and two more syncs. Orders that the donor itself lacks still come only after the copy, if the peers then have them.

**Test.** The store's `orders::a_copy_has_the_witnesses_of_a_window_that_its_donor_prunes_meanwhile` and `a_store_that_becomes_an_archive_keeps_its_windows_witnesses_for_good`.
