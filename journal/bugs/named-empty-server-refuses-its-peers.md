# An empty server whose certificate names the cluster calls its nameless peers revoked

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 2.** A sibling that d3faaed3 left. Takes a cluster that is part of the way through renewals that add `URI:forkwood-cluster`, and one lost disk.

**Promise.** Guarantees: "An empty server joins"; operating.md, Replacing a dead machine.

**What came.** Voter 3 runs well on its new certificate. Started with an empty disk it never joins: `server 1: "node-1" is revoked; server 2: "node-2" is revoked`. Nothing is revoked. 2 of 2, for 30 s. With a nameless certificate it is ready in 0.5 s.

**Cause (read).** The exception in `KnownRevocations::refuses` needs `authorities.of_servers`, which comes only from the store or a peer's roster. An empty server has no store, and `Gate::for_dialling` refuses every peer that could tell it.

**Rule.** A server that knows no authorities yet must have a way to learn them, or say what really stops it.

**Siblings (not run).** Every new voter, follower or holder that is issued with the name; a store that does not open; the first start after an upgrade from 0.4.0 with mixed certificates.
