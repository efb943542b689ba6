# Two lagging voters waited for each other's entries

**Found by** an independent model tester of old disks.

**How it showed.** Two voters of five were cut off for 12 blocks, which the others purged. Both stayed behind for good, and one more crash stopped all commits.

**Cause.** A voter within 32 entries of the leader counts as in touch. The feed took an empty answer from a peer in touch as "nothing new yet" and ended its search, so it never
reached the peers that would have sent it to copy the state. That reading is right for a follower, which polls for the future. A voter asks only for entries that are committed already.

**Fix.** On a voter, only entries end the search (`feed.rs`).

**Tests.** `replica::former_voters::the_first_two_of_five_with_old_disks_wait` and `the_first_three_of_seven_with_old_disks_wait`. The later voters' logs begin where they
joined, so the old disks lag in just this way. Both hung with every fix but this one.

**Cost.** A voter's search spends up to 250 ms on each peer that lags too.
