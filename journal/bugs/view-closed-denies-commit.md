# TypeScript: a closed view said `fork_not_found` of a commit that had won

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** `commit` gave `outcome_unknown`, the view was closed, and `commit` was called again.

**Cause.** The view answered from its own failure, before it asked the fork.

**Fix.** Once a commit may have won, the fork answers.

**Test.** `call-order.test.ts`: "a closed view still tells the outcome of its commit". It closes after a commit that won; the tester's script closes in doubt.

**Cost.** None.
