# A restored cluster halted after it changed back to the old authority

**Found by** an independent model tester of [inherited authorities](../inherited-authorities.md), which caused it. Rank 2.

**How it showed.** A cluster that had run on its owner's authority was restored under `init`'s, and then changed back. The servers took the new certificates without a word. When their links next broke, they refused each other.

**Cause.** Such certificates cannot be told from the old servers', unless they name the cluster. A server never asked whether it would admit its own.

**Fix.** A server keeps its earlier files in place of any that its peers would refuse, a revoked name too, for listening and for dialling. It warns, and gives the alternative name that is missing. The manual's list of what a certificate needs has that name.

**Not chosen.** To admit the old authority's servers once a member uses it would let the old keys in, under names that cannot be revoked.

**What stays.** A server that starts with such a certificate has no other. It warns, and its peers refuse it. A holder warns only of a change.

**Test.** `cli::retired_keys::a_server_keeps_its_certificate_in_place_of_one_that_its_peers_would_refuse`.
