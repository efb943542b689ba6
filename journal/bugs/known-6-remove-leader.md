# Removing the leader never ended while the other voters lagged

**Found by** an independent model tester of hangs.

**How it showed.** The others were 100 blocks behind when `admin remove` named the leader. A minute later it had no answer, and they were 1,188 behind.

**Cause.** A leader that leaves hands over first, and only to a voter that is close behind. Nothing made it wait for one.

**Fix.** That of [known-6-lag-outage](known-6-lag-outage.md): during a change, a majority of both sets stays close. The tester's script can no longer build up its lag; without that condition, the removal takes 3 s.

**Test.** `replica::lag::a_leader_is_removed_under_a_load_that_the_other_stores_cannot_keep_up_with`.

**Cost.** None beyond that fix's.
