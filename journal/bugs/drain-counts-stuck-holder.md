# A drain counted a twin that could not fold

**Found by** an independent model tester.

**How it showed.** `admin drain` approved a holder whose twin's disk refused writes, and the chain halted.

**Cause.** The check counted every ready copy, and one stays ready for as long as the floor waits for it.

**Fix.** A copy is not [lasting](../lasting-copies.md) if it is behind the floor while its holder is stalled. A disk that hangs shows as stalled only after a minute, and one with nothing to fold not at all.

**Cost.** Such an extent shows as short at once.

**Test.** `lasting_copies::a_holder_may_not_stop_while_a_twin_cannot_fold` in the planner's simulation.
