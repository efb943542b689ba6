# A lagging adapter dropped the cluster's good blocks

**Found by** an independent model tester of the connectors.

**How it showed.** A node whose source had an orphan that the cluster never held polled twice, and the orphan replaced four good blocks. The other node then read the orphan, and was stuck on it.

**Cause.** A refused sync moved the node's head to the cluster's block. The synchronizer unwound that head, and the unwind counted as evidence of a reorg.

**Fix.** A refused sync does not move the head to the cluster's block, and an unwind alone is no evidence. Only a witness, or a new block of a later slot, rewinds.

**Test.** `a node that lags on an orphan which the cluster never held drops nothing`, and the seeded runs, in `reorgs.test.ts`.

**Cost.** The rule and its costs are in [socket-lagging-node-drops-chain](socket-lagging-node-drops-chain.md). The fix also made a dropped and replaced block sync without an error, which [adapter-takes-replaced-block](adapter-takes-replaced-block.md) undid.
