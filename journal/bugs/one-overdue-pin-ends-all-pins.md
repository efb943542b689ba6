# One overdue pin ended all pins of its server

**Found by** an independent model tester.

**How it showed.** After a pause of 3 s, 34 forks ended together, the youngest 21 blocks old where the budget allowed 90.

**Cause.** A server reports only its oldest pin. Once the floor had passed that, it ignored the server and leapt to the window.

**Fix and cost.** Those of [the new leader's haste](election-passes-silent-servers.md).

**Test.** `old_needs::the_floor_passes_a_servers_later_pins_…` in the planner's simulation.
