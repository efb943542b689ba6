# A publish on a pruned base was `outcome_unknown` at every repeat

**Found by** an independent model reviewer of the changed tests and promises.

**How it showed.** With no fault, a proposal whose base had left the window got `outcome_unknown` and the advice to publish it again, for as long as it lived.

**Cause.** A publish waits for another server to take a copy, and none can without the base. That was reported like a server that is down.

**Fix.** The holder looks at the base first. If it has left the window, the publish is `block_pruned` and changes nothing: a secret proposal stays secret. One that is published already succeeds if a peer has its copy, and otherwise the refusal says that it stays published. A base that leaves during the call gives one `outcome_unknown`, which the repeat settles.

**Test.** `server::spare_copies::a_publish_on_a_pruned_base_has_a_definite_answer`. The store's model of proposals demands the refusal exactly where the base is pruned.

**Cost.** In a cluster, such a proposal can no longer be opened to others on its own server. It could never have been committed.

**On an archive** it stayed, as a tester of the clients found: the holder asked whether it could read the base, and an archive always can. It now asks whether the base is in its window. The test is `…_that_only_an_archive_has_…`.

**Not chosen.** To answer with success would break the promise of spare copies.
