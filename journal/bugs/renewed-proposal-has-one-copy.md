# A renewed proposal lost its spare copies

**Found by** an independent model tester. Rank 2.

**How it showed.** A builder renewed its published proposal as the manual says. After one lease, the death of its server lost the proposal and the view on it.

**Cause.** A renewal reached one server, and the two spare copies lapsed.

**Fix.** A server passes a builder's use of a published proposal on to its spares, at most eight times a lease. A use of a secret child counts too. A renewal by a peer is not passed on, so the copies still end.

**Rejected.** Having clients publish again. Each client would need that, and old ones would lack it.

**Test.** `server::spare_copies::spare_copies_last_for_as_long_as_…`.

**Cost.** Two small messages for each such renewal, and spare copies that last an eighth of a lease longer. Uses in the first quarter of a lease are not passed on, so an ordinary slot sends none. Nor are a reader's, who may not make other servers hold memory.
