# A witness showed another proposer's unpublished writes

**Found by** an independent model tester.

**How it showed.** A proposer that guessed the last value of a rival's slot got the rival's earlier values in the witness of its own proposal.

**Cause.** A server copied a proposal from any local cursor with its roots, and took no steps for a tree that ended in its base's state.

**Fix.** [Only a digest names steps](../steps-and-roots.md). A copy looks at published segments only.

**Test.** `store::model::equal_roots::a_copy_of_a_proposal_has_its_writes_whoever_else_has_reached_its_roots`.

**Cost.** See that entry.
