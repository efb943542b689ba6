# An adapter that restarts halfway through a return waits for an operator (open)

**Found by** an independent model tester of the clients' fixes.

**How it showed.** The chain returned to a branch. One node had committed its first block again, and restarted. From then on every node refused each new block, and named `witnessOf`. No block is lost, and that step is what the error advises.
It came with the rule that only a witness commits dropped blocks again.

**Cause.** From reading: after half a return the dropped blocks extend the tip, so `operatorsStep` takes no later slot as proof, and the restart has lost the witness.

**Fix.** None has been tried. The tester suggests that a second copy of their parent, as the newest commit, is evidence. But the chain may have returned to only that part, and then a lagging node must not go on: `a node that lags commits no dropped block after a return to a part…`.
We kept the rule, since without it a lagging node commits orphans.

**Test.** `a node that restarts halfway through a return goes on`, in the adapter's `reorgs.test.ts`, is expected to fail.
