# A kept authority admitted a client that was revoked after the backup

**Found by** an independent model that read the manual, which only said to repeat later revocations. Rank 1.

**How it showed.** Take a backup, revoke a client, lose the cluster, and restore under `--keep-authority`. The client gets in.

**Cause.** The restored data was the only source of revocations.

**Fix.** Two more sources outlast the data. `admin revoke` notes the name in `authority/revoked`, if its config is in the cluster's directory, as the manual has it. That directory must have survived, or its authority could not be kept. And `init --keep-authority` asks every old server that still runs, which needs no leader. It writes both into the new configs. Servers' names are left out, since a new server may get an id that was revoked and never issued.

**What cannot be known.** Take two histories that differ only in a revocation that was given from another directory after the last backup, and lose all servers in both. What is left is the same, byte for byte, so any program treats the client alike in both. To refuse it in one is to refuse every old client, which is what a restore does by default. A followed backup makes that gap small, and `admin revoke` says when it could not leave its note.

**A sibling that cannot be known either.** A client whose config is older than the setting `cluster` takes the cluster that answers at its addresses, [unless both do](nameless-config-takes-either-cluster.md). The old cluster cannot tell a restore from a rehearsal, so it rightly goes on serving. `init` says to set `cluster` in each config.

**Cost.** `init --keep-authority` waits a moment for dead hosts, unless it is given `--offline`.

**Tests.** In `cli::retired_keys`: `a_kept_authority_remembers_…`, `a_kept_authority_learns_…`, and `a_kept_authority_refuses_a_client_whose_revocation_has_left_no_trace`, which is expected to fail. Tests that a restore keeps the data's revocations now delete the new file, so that they stay as strict.

## A second reading

A model that wrote none of the above looked for a fix, and found none that leaves `--keep-authority` its use.

1. Bob and Eve have certificates, and a backup is taken. In run A, an admin on another machine revokes Eve. In run B, that admin revokes Bob.
2. Then every disk that has the later log is lost. The backup and the authority's directory are the same in both runs.
3. So a restore treats Eve alike in both. If it refuses her in A, it refuses her in B, where she was never revoked. That goes for each old client.

So the only safe rule admits no old certificate, and that is the default. The flag asks for the other choice.

| Rule | Why it fails |
|---|---|
| Refuse the flag unless the restore knows every revocation | It knows only if it has a majority of the last voters, and the restore exists for when those are lost. This removes the flag |
| Refuse it unless an old server answers `init` | That server may lag. And the manual has the survivors stopped first, so that they commit nothing |
| Demand a further flag, or a list of the clients to keep | Every restore would need it. An operator who knows of the revocation can repeat it today, and one who does not lists Eve |
| Refuse `admin revoke` where it cannot leave its note | Eve then stays in the running cluster until the authority, which is best kept offline, is fetched. The protocol's call and a config's `revoked` leave no note either, and the directory may be put back from an older copy |
| Revoke, but exit with an error if there is no note | It denies what has happened, and Eve is admitted all the same |
| Acknowledge a revocation only once a followed backup has it | A cluster may have none, a dead one would bar revocations, and the restore may be from another |
| Admit only clients that the backup shows to have called | Eve had called too |

**The test** left both servers' data on the disk, with the revocation in it, and only did not name them as sources. It now deletes them, and checks that the name is nowhere in the old directory but in the client's own files.

**A narrower statement.** `init` asks only the servers that take clients' calls. A holder's revocations count if its directory is among the sources.
