# One nameless certificate opened a named cluster to other clusters' servers

**Found by** an independent model tester. Rank 1.

**How it showed.** The founders' certificates named their cluster, under a user's authority. One voter had a renewal without the name for a few seconds. From then on any nameless server of that authority could join, and drop a saved block.

**Cause.** Each server logged the issuer of its own nameless certificate as one on which the cluster ran, and that list only grew.

**Rule.** A server's certificate must name its cluster. No server logs an authority, and one that is given a nameless renewal keeps its earlier certificate and warns. [That decision](../certificates-name-their-cluster.md) has the options that were not chosen.

**Tests.** `cli::nameless_certificates::a_nameless_renewal_opens_a_new_cluster_to_nobody`.
