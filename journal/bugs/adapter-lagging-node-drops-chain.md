# A lagging adapter dropped the cluster's good blocks

**Found by** an independent model tester of the connectors.

**How it showed.** A node whose source had an orphan that the cluster never held polled twice, and the orphan replaced four good blocks. The other node then read the orphan, and was stuck on it.

**Cause.** A refused sync moved the node's head to the cluster's block. The synchronizer unwound that head, and the unwind counted as evidence of a reorg.

**Fix.** A refused sync moves nothing, and an unwind alone is no evidence. Only a witness, or a new block of a later slot, rewinds.

**Test.** `a node that lags on an orphan which the cluster never held drops nothing`, and the seeded runs, in `reorgs.test.ts`.

**Cost.** The rule and its costs are in [socket-lagging-node-drops-chain](socket-lagging-node-drops-chain.md). A node that syncs a dropped and replaced block reads it, as on the socket, where it got `stale_base`: a node that was refused A3 could never show the A4 that proves a return. `a reorg unwinds the cluster once` asserted that refusal, and asserts instead that the tip stays and the node reads its block.
