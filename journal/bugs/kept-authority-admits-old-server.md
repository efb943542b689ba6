# Under a kept authority, an old server's key joined the restored cluster

**Found by** an independent model tester.

**How it showed.** A rehearsal's `node-4` had the name of a new voter, so it could join and could not be revoked.

**Cause.** `init` revoked only the ids that its directory knew, and a certificate named no cluster.

**Fix.** [A certificate ends with its membership](../certificates-and-membership.md), rule 2.

**Test.** `cli::retired_keys::two_clusters_that_keep_one_authority_refuse_each_others_servers`.

**Cost.** See that entry.

This bug was first recorded as kept-authority-keeps-old-peers.
