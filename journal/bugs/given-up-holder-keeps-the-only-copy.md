# The only copy was left on a holder that had been given up

**Found by** an independent model tester.

**How it showed.** After `admin remove 4 --drop-copies` and `admin set copies=1`, the two holders that stayed deleted everything.

**Cause.** A release counted every ready seat, also that of a holder whose machine may be destroyed. No seat could move to a holder that was over 75% full, even if it had the extent.

**Fix.** Such a holder's copy is not [lasting](../lasting-copies.md), and counts for no release, quorum or floor. A holder that has the extent may take its seat at any fill.

**Cost.** With one of three holders given up and another down, layers stay, and the chain halts once they pass their budget.

**Tests.** `lasting_copies::the_only_copy_is_not_left_…` and `no_layer_goes_…` in the planner's simulation.
