# A follower stayed with a relay that could not call the leader

**Found by** an independent model tester of hangs.

**How it showed.** The connections that one voter dials to the leader were blocked. Its follower got every block, and answered each `tip` with `unavailable`.

**Cause.** A relay called itself in touch as long as it *heard* the leader, and a follower asks only its relay for the tip.

**Fix.** A relay that is `cut_off` for any reason says so in its feed and to pings, so its followers turn to another.

**Test.** `replica`: `followers::a_follower_leaves_a_relay_that_hears_the_leader_but_cannot_call_it`.

**Cost.** None.
