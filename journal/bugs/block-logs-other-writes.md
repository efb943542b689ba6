# A proposal that was committed through another server was logged with other writes

**Found by** an independent model tester.

**How it showed.** A block's witness lacked a set and reset of a slot, or listed the writes of a loser with equal roots.

**Cause.** A server copied a proposal from any local cursor with its roots, and took no steps for a tree that ended in its base's state.

**Fix.** [Only a digest names steps](../steps-and-roots.md). Blocks that were logged wrongly stay so.

**Test.** `store::model::equal_roots::a_copy_of_a_proposal_has_its_writes_whoever_else_has_reached_its_roots`.

**Cost.** See that entry.
