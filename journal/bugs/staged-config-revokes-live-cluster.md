# A successor's config revoked the running cluster's servers

**Found by** an independent model tester. Rank 2. The fix that follows `revoked` in a running server's config had caused it.

**How it showed.** A config from `init --keep-authority` was put over that of a voter that still ran. The voter logged the revocation of all its cluster's servers.

**Cause.** It took `revoked` from whatever the file held.

**Fix.** It ignores a file of another cluster. That costs nothing.

**Test.** `cli::retired_keys::a_successors_config_that_is_put_over_a_running_servers_revokes_nobody`.
