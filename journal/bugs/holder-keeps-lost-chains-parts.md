# A holder served the parts that it had of another chain

**Found by** an independent model tester of the core.

**How it showed.** A cluster was restored from a backup, and one holder joined it with its old `base/` volume. It fetched nothing and was ready. Reads through several servers gave the lost chain's leaves, with no error.

**Cause.** A copy of the state keeps a holder's parts, and took one for this chain's if it was ahead of the donor, or if its trees' sizes were the header's. Padded blocks always have equal sizes. Nothing tied a part to a root.

**Fix.** A manifest has a digest of the roots and sizes of the block at which its part has started, written with `started` itself. It is compared with the chain when a store opens, and with the layer when the folds reach a part that was ahead.
A holder drops such a part and fetches it. That also closes a sibling which the tester had not run: a whole `base/` of another chain at the same block number, which now does not open.

The digest is of `started` and not `folded`, because a fold that was cut short may have gone past the point at which two chains part.

**Considered.** Keeping parts only if the directory's old chain vouches for them needs no new bytes. But the old chain is what a damaged holder lacks, and a copy on a short disk deletes it first. Hashing every stripe before a part is admitted costs
nearly as much as fetching it.

**Tests.** The store's `faults`: `spread::moves::a_holder_does_not_serve_the_parts_that_it_has_of_another_chain` and `proofs::a_store_does_not_open_on_the_base_of_its_twin`.

**Cost.** 17 bytes where a manifest had zeros, so the format's version stays. A manifest of 0.2.0 is believed once, when it is first opened beside its chain. A holder whose store is damaged at that first start fetches its parts again.
