# A renewal can miss the spare copies

**Found by** an independent model tester of [the fix that passes renewals on](renewed-proposal-has-one-copy.md). Rank 3.

**How it shows.** A builder renews its published proposal once, at 0.2 or 0.55 of a lease, and its server dies at 0.6. A commit after the first lease, but within a lease of the renewal, is `fork_not_found`. With a renewal at 0.3 it wins.

**Cause.** `take_used` discards uses in the first quarter of a lease, and delays the others by an eighth.

**It stands.** No fix was built. To pass each use on at once would add messages to every slot. A spare's lease could run a quarter longer than a client's, but that changes when every abandoned proposal is given up. A builder that renews at least twice a lease reaches the spares in time while its server lives.

**Test.** `server::spare_copies::spare_copies_last_for_a_lease_after_a_single_renewal`, which is expected to fail.

**Cost.** The block must be built again. No saved block is lost.
