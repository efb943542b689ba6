# A config without `cluster` took whichever of two clusters answered first

**Found by** an independent model that read the manual. Rank 1.

**How it showed.** After a restore under a kept authority, a `client.toml` from before 0.4.0 listed one address of each cluster. It connected without a word, and gave the old tip or the new one.

**Cause.** The client took its cluster's name from the first answer. It did ask the other addresses, but took their refusals for an outage.

**Fix.** With no name in its config, a client asks an address that refuses once more, naming no cluster. If two names come back, `connect` is `invalid_argument`, and gives both. Rust, and so Python, and TypeScript do the same.

**Not chosen.** To prefer the restored cluster, which may be a rehearsal. To refuse every such config, which would lock out all clients of 0.3.0.

**What cannot be known.** If only one of the two answers at the listed addresses, the client sees just what it would without the other, and takes it.

**Cost.** Such a client dials a dead address twice at its start, within the same time limit. One with a name does as before.

**Tests.** `cli::kept_authorities::a_config_that_names_no_cluster_is_refused_if_its_servers_are_of_two`, and the same in TypeScript's `intent.test.ts`.
