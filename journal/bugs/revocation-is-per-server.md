# A revoked client committed through a server that had been down

**Found by** an independent model tester, with the script `revocation-is-per-server`.

**How it showed.** A committer was revoked in the config of every running server. A follower that had been down came back, and committed its block.

**Cause.** The list was a setting of each server.

**Fix.** [A revocation is a log entry.](../revocation-in-the-log.md) A start catches up before it serves a client, and the leader checks who asks for each change. `issue` asks the cluster, and gives out no revoked name.

**Tests.** `revocation.rs` of the server and of the replica, and `a_revoked_name_is_neither_issued_nor_renewed` in the command line's `certificates.rs`. The script edits the configs of running servers,
which no longer revokes. `a_server_that_was_down_serves_nobody_until_it_has_the_revocations` replaces it, and allows the server no time to catch up.
