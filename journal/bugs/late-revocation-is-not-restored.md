# A kept authority admitted a client that was revoked after the backup

**Found by** an independent model that read the manual, which only said to repeat later revocations. Rank 1.

**How it showed.** Take a backup, revoke a client, lose the cluster, and restore under `--keep-authority`. The client gets in.

**Cause.** The restored data was the only source of revocations.

**Fix.** Two more sources outlast the data. `admin revoke` notes the name in `authority/revoked`, if its config is in the cluster's directory, as the manual has it. That directory must have survived, or its authority could not be kept. And `init --keep-authority` asks every old server that still runs, which needs no leader. It writes both into the new configs. Servers' names are left out, since a new server may get an id that was revoked and never issued.

**What cannot be known.** Take two histories that differ only in a revocation that was given from another directory after the last backup, and lose all servers in both. What is left is the same, byte for byte, so any program treats the client alike in both. To refuse it in one is to refuse every old client, which is what a restore does by default. A followed backup makes that gap small, and `admin revoke` says when it could not leave its note.

**A sibling that cannot be known either.** A client whose config is older than the setting `cluster` takes the cluster that answers at its addresses, [unless both do](nameless-config-takes-either-cluster.md). The old cluster cannot tell a restore from a rehearsal, so it rightly goes on serving. `init` says to set `cluster` in each config.

**Cost.** `init --keep-authority` waits a moment for dead hosts, unless it is given `--offline`.

**Tests.** In `cli::retired_keys`: `a_kept_authority_remembers_…`, `a_kept_authority_learns_…`, and `a_kept_authority_refuses_a_client_whose_revocation_has_left_no_trace`, which is expected to fail. Tests that a restore keeps the data's revocations now delete the new file, so that they stay as strict.
