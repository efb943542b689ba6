# An empty server whose certificate named the cluster called its nameless peers revoked

**Found by** an independent model tester. Rank 2.

**How it showed.** A cluster was part of the way through renewals that add the cluster's name. A renewed voter that started with an empty disk never joined, and said that its peers were revoked.

**Cause.** It refused nameless certificates of its own authority unless the log excused them, and it dialled no peer that could give it the log.

**Rule.** A server that knows nothing yet takes a nameless certificate at an address that it dials. It answers only the nameless callers whose keys it has seen there, until it has learned the members' pins. A holder asks the voters for them even before it is in the map. [That decision](../certificates-name-their-cluster.md) has the options that were not chosen.

**Tests.** `cli::nameless_certificates::an_empty_server_joins_nameless_peers_whether_its_certificate_names_the_cluster_or_not`, and `voters_of_which_only_one_names_the_cluster_meet_at_their_first_start_after_the_upgrade` for a sibling.
