# A published fork had no witness once its parent proposal was committed

**Found by** an independent model tester.

**How it showed.** Every server said that no published fork had those roots.

**Cause.** The publication named its base by the proposal's id, the request by the block, and the names were compared.

**Fix.** `Store::names_of` resolves both through the chain. Key lists and the wait for a publication still compare names, which can cost only time.

**Test.** `store::model::equal_roots::a_published_fork_of_a_committed_proposal_has_a_witness_under_both_names_of_its_base`.

**Cost.** None.
