# Zeroed leaves in a small tree passed the check at a holder's start

**Found by** an independent model tester.

**How it showed.** After [0.4.0 had zeroed 15 notes](repair-erases-folded-leaves.md), the upgraded holder found nothing, and went on serving them.

**Cause.** The check compares only a stripe's topmost nodes, on the wrong guess that the bad repair always rewrote those. It wrote none above the tree as it had been, which matters while a tree is smaller than a stripe.

**Fix.** A start also hashes each tree's first stripe from its leaves.

**Cost.** Hashing up to 4,096 leaves for each tree.

**Test.** `faults::extents::passing_faults::nor_is_a_trees_first_stripe_…` in the store.
