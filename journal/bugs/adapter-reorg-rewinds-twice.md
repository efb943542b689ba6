# A lagging adapter committed pruned blocks again

**Found by** an independent model tester of the connectors.

**How it showed.** One node rewound the cluster for a prune. Before the next block existed, a late node committed the pruned blocks again, and the reorg rewound a second time.

**Cause.** Dropped blocks were looked for only when the height was taken, and only up to the tip's number. After a bare rewind they are above it.

**Fix.** Each commit first asks for the headers above the tip. A node that is no witness takes a dropped block without committing it.

**Test.** `a node that lags reads dropped blocks, and commits none after a rewind`, in `reorgs.test.ts`.

**Cost.** The rule and its costs are in [socket-lagging-node-drops-chain](socket-lagging-node-drops-chain.md).
