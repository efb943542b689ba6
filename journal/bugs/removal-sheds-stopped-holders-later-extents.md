# A removal shed a stopped holder's later extents

**Found by** an independent model tester of [the fix for running holders](removal-sheds-later-extents.md).

**How it showed.** After a restore from a survivor that lagged, the kept holders had the only leaves. They were stopped, the voters restarted, and `admin remove` let all three go without `--drop-copies`. Their files stayed.

**Cause.** Only a heartbeat tells of such extents, and no heartbeat counted as no extent.

**Fix.** While a needed extent of a spread base has no copy that can be read, a holder of which the leader has no report does not retire.

**Cost.** Meanwhile an empty holder that the leader has never heard needs `--drop-copies` too.

**Not checked.** The tester read that a holder which has just started, and has yet to compare its extents with the chain, may pass as well.

**Test.** `simulation::scenarios::a_holder_with_the_only_later_extents_does_not_retire_though_the_leader_has_never_heard_it`. It sets the map by hand, since the simulation's own checks refuse to run without any usable copy.
