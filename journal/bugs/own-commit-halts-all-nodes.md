# A builder whose block lost halted every adapter

**Found by** an independent model tester.

**How it showed.** A builder committed A3, and B3 of the slot before won. Every node refused B3 at each poll, until an operator rewound.

**Cause.** Aztec never hands a builder the block that it has already, so that commit had no witness. [An earlier fix](adapter-own-commit-rewound.md) had accepted this, before there were holds.

**Fix.** A builder is the witness of its own newest commit once its source gives a rival. A bare unwind is still no evidence. Nor is a rival that could come from a source which lags behind the commits of other nodes: one that forks below those, or was itself dropped, unless the source had come that far.

**Cost.** A builder whose source lags on an orphan drops its own true block, if no other node holds it yet. It commits that again when its source gives it.

**Test.** `a builder whose block loses to one of an earlier slot drops it, unless it is held`, in `reorgs.test.ts`. `a builder whose source lags behind the commits of others drops nothing` guards the limit.
