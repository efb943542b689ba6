# A voter waited for good for the state of a full peer that had died

**Found by** an independent model tester of the replica's fixes, by reading.

**How it showed.** In a test. The longest log was on a full disk, and no longer reached back to another voter's state. That voter began to copy the state, the full one died, and `skip-catch-up` had no effect.

**Cause.** It waited for that state before it started Raft, where nothing surveys or looks for an override.

**Fix.** The wait ends when the peer is silent, can write again or has another log, or on an override. The voter then starts Raft below its floor, as any other does.

**Test.** `replica::overrides::a_voter_that_waits_for_the_state_of_a_full_one_takes_an_override_once_it_is_lost`.

**Cost.** None.
