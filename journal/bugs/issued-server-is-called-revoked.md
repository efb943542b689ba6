# A restored cluster refused servers of the authority that `init` had made for it

**Found by** an independent model tester of [our rule for data that names no authority](../inherited-authorities.md), which caused it. Rank 3.

**How it showed.** The founders had certificates of their owner's that named the cluster. Every server from `issue server` was then told that it was revoked.

**Cause.** Such founders log no authority, so every certificate without the name counted as old.

**Fix.** None whose authority was made for the new cluster does.

**Test.** `cli::nameless_certificates::a_server_that_is_issued_after_a_second_restore_of_old_data_joins`, on [the rule that has replaced this one](../certificates-name-their-cluster.md).

**Cost.** None.
