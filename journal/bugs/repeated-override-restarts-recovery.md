# A repeat of `skip-catch-up` began the recovery again, and the status asked for it

**Found by** an independent model tester of the replica's fixes.

**How it showed.** A script repeated the command every 3.5 s while the status said "must hear from", and the cluster never became ready.

**Cause.** A voter below its floor goes on surveying, and reported each failed survey, though an override had ended that wait. Another override then restarted Raft in a new era, on its peers too.

**Fix.** An override stands while a voter that is heard reaches its floor. So long, a repeat does nothing, and the status says only that there is no leader. If that voter is lost, the status asks again and the command works.
A second tester found the same on a voter that is entering another's era. It now says that, and begins no era of its own.

**Test.** `replica::overrides::a_repeated_override_does_not_begin_the_recovery_again`. `an_override_is_asked_for_again_…` guards the other case, and passed before too.

**Cost.** A repeat in the 1.5 s before a dead peer counts as silent does nothing, and must be given again.
