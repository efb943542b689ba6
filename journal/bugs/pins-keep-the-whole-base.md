# Overlapping pins kept a voter's whole base for ever

**Found by** an independent model tester.

**How it showed.** No fork lived over 12 s, and yet a voter kept its base long after the holders had every copy.

**Cause.** The first floor was past that server's pin, so the floor ignored the server and kept rising. The base goes only when the server's pins have reached the floor.

**Fix and cost.** Those of [the new leader's haste](election-passes-silent-servers.md): the floor waits where it is.

**Test.** `old_needs` in the planner's simulation tests the rule. No test deletes a base under overlapping pins.
