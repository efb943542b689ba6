# With an archive down, a node could not read a block that the cluster had committed again

**Found by** an independent model tester of the clients, as a lead from reading.

**How it showed.** A node had missed a reorg and its return, and its copy of its tip had left the window. Its reads, and the adapter's status, were `unavailable`.

**Cause.** Both connectors turned to the canonical copy only after `block_pruned`, which a cluster with an archive does not say while that is down.

**Fix.** They do so after `unavailable` too, and remember the copy.

**Test.** `a node that missed a reorg and its return…, while the archive is down`, in `reorgs.test.ts` and `reorgs.test.mjs`.

**Cost.** The first such read waits `retry_ms`. With no server at all, an adapter's read fails after twice that.
