# A reader's writes were logged in a builder's block

**Found by** an independent model tester.

**How it showed.** A reader wrote junk to a slot, and then a published proposal's value. The block had all the junk, or was refused as too large.

**Cause.** A server copied a proposal from any local cursor with its roots, and took no steps for a tree that ended in its base's state.

**Fix.** [Only a digest names steps](../steps-and-roots.md).

**Test.** `store::model::equal_roots::a_copy_of_a_proposal_has_its_writes_whoever_else_has_reached_its_roots`.

**Cost.** See that entry.
