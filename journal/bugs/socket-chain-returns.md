# The socket could not follow a chain back to a branch

**Found by** an independent model tester of the TypeScript client.

**How it showed.** After A3, B3 and A3 again, A4 was refused for good: "the cluster has dropped its parent". It was a known issue.

**Cause.** Every dropped block was taken as coming from a source that lags, and was never committed again.

**Fix.** A witness of B3 rewinds and commits A3 again. A node's blocks then take the numbers of their canonical twins, since dropped ones leave the window sooner.

**Test.** `a chain returns to a branch, and a node that sees all of it late changes nothing`, and the seeded runs that return, in `reorgs.test.mjs`.

**Cost.** The rule and its costs are in [socket-lagging-node-drops-chain](socket-lagging-node-drops-chain.md).
