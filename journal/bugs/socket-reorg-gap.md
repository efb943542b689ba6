# A lagging node committed the orphan between another's rewind and commit

**Found by** an independent model tester of the TypeScript client.

**How it showed.** With the rewinding node paused between its two steps, 12 reorgs made 24 rewinds.

**Cause.** The search for a dropped block was skipped when its parent was the tip, which it is in that gap.

**Fix.** The search always runs, and covers the numbers above the tip. The gap stays, and is harmless.

**Test.** `a node that lags reads dropped blocks, and commits none after a rewind`, in `reorgs.test.mjs`.

**Cost.** The rule and its costs are in [socket-lagging-node-drops-chain](socket-lagging-node-drops-chain.md).
