# A lagging Aztec node dropped the cluster's good blocks

This is the full account of who may rewind, for the socket and the adapter.

**Found by** an independent model tester of the connectors.

**How it showed.** One reorg, from A to B. Node 1 went straight to B and synced B3 to B6. Node 2 lagged and synced the orphan A3, which rewound the cluster from height 6. When its source
caught up, B3 to B6 counted as dropped blocks, which are never committed again, so no node could sync B7.

**Cause.** Both connectors knew one sign of lag: that the cluster had once dropped the block. That misses an orphan which the cluster never held, and it bars a true return.
From hashes alone, a source that lags and one that has seen a reorg look the same. The project's own test had only the order in which the first node had seen the orphan too.

**Fix.** The burden of proof is turned round. A node keeps one number, how far its source has come through the cluster's commits. If that is the newest commit, and the source now gives a
block that conflicts with it, the source has withdrawn the tip: the node is a witness and may rewind. Its commit is then the newest, so one reorg rewinds once. Any other node takes a dropped block
without committing it, and waits with a block that the cluster never held. The code is `chain/evidence.rs` and `aztec/shared-chain.ts`.

- **The socket** saves the number. Before a commit it also saves the block's hash, or a crash right after the commit would leave a tip without a witness. Its requests have no slot or time.
- **The adapter** has no directory, but it has headers. It stores each block's slot, and a block that the cluster never held and that is of a later slot than the tip is proof too.
- **Dropped blocks** come back only through a witness: see [aztec-restart-revives-orphans](aztec-restart-revives-orphans.md).

**What was weighed and left** (by reasoning; none of these was built):

| Rule | Why not |
|---|---|
| The longer branch wins | A long orphan would drop good blocks, and a true reorg starts shorter |
| A witness of any block that would be dropped | The chain goes A3, B3, A3, A4, and the cluster sees only A. A late node that saw A3 and then B3 would drop A4, which was never withdrawn |
| A block counts as its canonical commit | A late node that goes through A, B, A would be a witness of the second A, and replay both reorgs. So it counts as the first commit that is new to the node |
| Any new child brings its dropped ancestors back | Between a rewind and the next block, a late node with one more orphan would undo the rewind |
| Rewind and commit as one entry of the log | A new format, and no help to the adapter, which rewinds a slot before the next block exists |

**What cannot be known** is in [aztec-lags-behind-a-return](aztec-lags-behind-a-return.md).

**Tests.** `test/support/lagging-nodes.ts` has the cases and the seeded run of three nodes with lags, reorgs, returns and restarts. `reorgs.test.mjs` and `reorgs.test.ts` run them on both connectors.
This bug is `a node that lags on an orphan which the cluster never held drops nothing`. On the old code, seeds 1 and 2 drop a true block on both.
Forty more seeds passed on each. So did thirty with all three nodes polling at once and a check that no block is committed twice, but for one on the adapter, which met [a restart after a rewind](aztec-restart-revives-orphans.md).
Looking into that one showed a second way: a very late node commits an old orphan after a rewind, and its early slot lets another late node bring the pruned blocks back. So a tip counts only if it is no older than they are.

**Cost.** On the socket, if the tip is an orphan that no live `admin` has synced, the nodes wait for an operator, where any `admin` used to rewind. A block that a socket commits to a cluster takes one more
write of the node's small file, and one more request for a header. The adapter's sync takes about three more round trips, and its blocks' metadata has 40 bytes in place of 32. 0.2.0 cannot read the socket's new `forkwood-node.json`.
