# A new leader did not wait for servers that were briefly out of reach

**Found by** an independent model tester.

**How it showed.** The leader's zone was cut off for 15 s. A fork there was lost, and its holder fetched everything again.

**Cause.** A new leader's copy of the heartbeats can be older than the floor, and the floor took each need below it for that of a server which it had passed.

**Fix.** Such a need keeps the floor where it stands, up to the usual deadline and budget. Only a server that answers, and says that it lacks layers which have gone, is not waited for.

**Cost.** A server that is silent holds layers up to the budget until `dead_after_ms`, even if the floor has passed it.

**Test.** `old_needs::a_new_leader_waits_…` in the planner's simulation.
