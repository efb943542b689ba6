# A drained twin stopped a removal

**Found by** an independent model tester.

**How it showed.** Both holders of a zone were drained, as the manual asks, and `admin remove` of the first never ended.

**Cause.** [A fix](last-copy-stays-on-drained-holder.md) had barred every release while any assigned holder was draining.

**Fix.** A release needs every assigned copy, and a majority of them on holders that are not draining. That is what a drain is approved on, and costs nothing.

**Test.** `lasting_copies::a_removal_ends_beside_a_drained_twin` in the planner's simulation.
