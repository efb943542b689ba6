# After a second restore, `issue server` gave "revoked" servers

**Found by** an independent model tester. Rank 3.

**How it showed.** Data of release 0.4.0 was restored twice, and the last founders had a user's certificates that named the cluster. A server from `issue server` was called revoked, though nothing was.

**Cause.** Its certificate named no cluster. What the first cluster had left allowed only the authority of its own heir.

**Rule.** Every server's certificate names its cluster, and nothing that is inherited binds one that does. [That decision](../certificates-name-their-cluster.md) has the options that were not chosen.

**Tests.** `cli::nameless_certificates::a_server_that_is_issued_after_a_second_restore_of_old_data_joins`.
