# A restored cluster that changed its authority refused its own members

**Found by** an independent model tester of [inherited revocations](../certificates-and-membership.md), which caused it. Rank 2.

**How it showed.** Voters 2 and 3 had once been replaced. A restore under a new authority gave those ids again. When that cluster changed its authority, no server was ready any more.

**Cause.** Inherited names bound every authority but the heir's first.

**Fix.** They no longer bind [an authority that the old cluster never trusted](../inherited-authorities.md). That page has the other options, the costs, and what stays for data of release 0.4.0.

**Since release 0.6.0** they bind no server that [names this cluster](../certificates-name-their-cluster.md), and they do bind the clients of such an authority.

**Test.** `cli::retired_keys::a_restored_cluster_changes_its_authority_though_it_has_names_that_the_old_one_revoked`.
