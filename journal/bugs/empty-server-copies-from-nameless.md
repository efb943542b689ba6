# An empty server took its state from a nameless key that its cluster refuses

**Found by** an independent model tester, in [the rule for certificates](../certificates-name-their-cluster.md). It was never released. Rank 1.

**How it showed.** After a restore under a kept authority, an old server's nameless key ran under the new cluster's name at a dead voter's address. A newly issued follower copied that other chain, and was ready.

**Cause.** A server that knows nothing yet took any nameless certificate at an address that it dials.

**Rule.** It takes only those of the authority that `init` made for this cluster. Under any other, the members' certificates must be renewed with the cluster's name before a named, empty server can join.

**Not chosen.** To have `issue server` write the members' pinned keys into the new config. It would spare that step, but is a second list of keys, and does nothing for a server whose disk is replaced.

**Tests.** `an_empty_server_that_names_its_cluster_asks_nameless_peers_and_answers_none`, in `known_revocations.rs`. The cluster of `cli::nameless_certificates` now has an authority that is made for it, as `init` makes it.
