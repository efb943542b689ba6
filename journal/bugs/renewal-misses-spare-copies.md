# A renewal can miss the spare copies

**Found by** an independent model tester of [the fix that passes renewals on](renewed-proposal-has-one-copy.md). Rank 3.

**How it shows.** A builder renews its published proposal once, at 0.2 or 0.55 of a lease, and its server dies at 0.6. A commit after the first lease, but within a lease of the renewal, is `fork_not_found`. With a renewal at 0.3 it wins.

**Cause.** `take_used` discards uses in the first quarter of a lease, and delays the others by an eighth.

**Fix.** A spare copy is kept for a lease and a quarter, which covers every use in the next quarter. The first use after that is passed on at once, and a call waits up to 250 ms for the spares' answers. A use through an open fork is passed on within 100 ms. The time is kept for each published proposal, so a use of a younger child counts by its parent's.

**Rejected.** To pass each use on would add messages to every slot.

**Test.** `server::spare_copies::spare_copies_last_for_a_lease_after_a_single_renewal`. It was expected to fail, and tried 0.2 of a lease up to four times. It now tries both 0.2 and 0.55, demands the whole lease, and checks that the copies end.

**Cost.** An abandoned proposal takes memory on its spares, and pins its base there, for 75 s instead of 60. A call on a proposal that is older than 15 s takes one more round trip, four times a lease at most. The limits for dead and silent keepers are unchanged.

**Still so.** A server that fetches its copy late does not know the proposal's age, so it passes on no use for a quarter of a lease. Clients ask the home first.
