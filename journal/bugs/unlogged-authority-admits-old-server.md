# A restored cluster admitted old servers of an authority that its backup listed only as trusted

**Found by** an independent model tester. Rank 1.

**How it showed.** The old cluster had moved to a second authority after its backup, or had moved only a holder. The restored one trusted that authority for its clients. An old server's key joined it, and dropped a saved block.

**Cause.** Only the authorities that the old fork servers had logged as their own counted as old. A later renewal left no trace in the backup, and holders logged nothing.

**Rule.** A server's certificate must name its cluster, so no authority has to be told from another. [That decision](../certificates-name-their-cluster.md) has the options that were not chosen.

**Tests.** `cli::nameless_certificates::a_restored_cluster_refuses_old_servers_of_an_authority_that_its_backup_only_trusted`.
