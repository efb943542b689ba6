# A setting under a used attempt id succeeded and did nothing

**Found by** an independent model tester of the clients' fixes.

**How it showed.** `RaiseVersion` and `set_history_blocks` under a commit's id changed nothing. An empty proposal that was committed under a finalization's id won as its own parent. Only a client that reuses ids meets this.

**Cause.** [The first fix](child-processes-share-attempts.md) checked the effect of rewinds and finalizations only.

**Fix.** A finalization, a raise and a change of the window are logged under a hash of the client's id and the setting, so each runs once whatever else has had that id. That replaces the check of finalizations. Every other command of an operator is now logged under such a hash too. A proposal must keep its committer's id, so its success is checked: the block must be the one that the chain has for that proposal. Equal roots had let an empty one pass for its parent.

**Test.** `a_rewind_or_finalization_does_not_get_the_success_of_another_with_its_id` in `crates/server/tests/server/chain.rs`. It had asserted that such a finalization is refused, and now asserts that it takes effect. `nor_does_an_operators_command` and `nor_does_an_empty_proposal` follow it. The latter was a Python test that was expected to fail.

**Cost.** None.
