# A restored cluster that also trusted the old authority admitted the old servers

**Found by** an independent model tester. Rank 1.

**How it showed.** After a restore under a new authority, `ca` held the old one too while the clients moved. The key of the old `node-2` was admitted as a peer, and could not be revoked, since a member had that name.

**Cause.** Every second authority was exempt from the test for another cluster's servers.

**Fix.** A restore passes on [the authorities on which the old servers ran](../inherited-authorities.md). That page has the other options and the costs.

**Tests.** In `cli::retired_keys`: `a_restored_cluster_that_also_trusts_the_old_authority_refuses_its_servers` and `an_authority_that_the_old_cluster_had_changed_to_is_known_as_its_own`.
