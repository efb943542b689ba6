# A restored cluster halted after it changed back to the old authority

**Found by** an independent model tester of [inherited authorities](../inherited-authorities.md), which caused it. Rank 2.

**How it showed.** A cluster that had run on its owner's authority was restored under `init`'s, and then changed back. The servers took the new certificates without a word. When their links next broke, they refused each other.

**Cause.** Such certificates cannot be told from the old servers', unless they name the cluster. A server never asked whether it would admit its own.

**Fix.** A server keeps its earlier files in place of any that its peers would refuse, a revoked name too, for listening and for dialling. It warns, and gives the alternative name that is missing. The manual's list of what a certificate needs has that name.

**Not chosen.** To admit the old authority's servers once a member uses it would let the old keys in, under names that cannot be revoked.

**At a start** a server has no earlier certificate. It used to warn and run on, refused by all, so a restart looked like a fault of the network. Now a voter, follower or holder exits with that message, as for any other file that it cannot use. Only one that its own cluster has revoked runs on, to tell its clients so. An emptied server knows nothing of the old cluster, and learns only that its peers refuse it.

**Also not chosen.** To keep the last good key in the data directory would put it in every copy of that. To log the old servers' keys would miss those that were issued and never used.

**Cost.** A return to the old authority needs certificates that name the cluster. A lone voter, which had no peer to refuse it, needs one too.

**Tests.** `cli::retired_keys::a_server_keeps_its_certificate_in_place_of_one_that_its_peers_would_refuse` and `cli::kept_authorities::no_server_starts_with_a_certificate_that_its_peers_would_refuse`.
