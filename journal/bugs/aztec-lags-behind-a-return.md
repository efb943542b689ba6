# An Aztec node that lags behind a return dropped the branch

**Found by** reasoning about [who may rewind](socket-lagging-node-drops-chain.md).

**How it shows.** The chain goes from A to B and back. A node that lags sees A and then B, so it is a witness, and drops A until it catches up.

**The part that was fixed.** The cluster had made the return itself, and an adapter that started afterwards counted A as its newest copy. It now looks for the first copy since the finalized block,
as a socket does by walking the chain from its own tip. That costs an adapter's first sync one request for each of those headers. The test is `a node that starts late and lags behind a return which the cluster has made drops nothing`.

**Why we thought that the rest had no fix.** Take two runs. In one the chain stays on B. In the other it is back on A, and the nodes that are up to date never saw B. In both, those nodes have A and make no call, and the one node
unwinds and syncs B. So the cluster and every connector get the same input, slots included. The first run must drop A, or no reorg is ever followed. Then so does the second.

| Tried on paper | Why it fails |
|---|---|
| Wait until other nodes agree | All may lag, or there is one. And a node on A is silent in both runs |
| Wait for a time | Nothing bounds a lag |
| Commit only what is final | Safe, but the cluster would be epochs behind, and no builder could commit its fork |

**Where that was wrong.** A node on A is silent in both runs only for a while. If the chain stays on B, every running node unwinds A in the end.

**Fix.** Each node [holds its head](../aztec-held-heads.md) with the leader, which refuses a connector's rewind that would drop it. If every running node lags, A is still dropped, and committed again later.

**Test.** `a node that lags behind a return which no node has seen drops nothing`, and the two cases after it in `lagging-nodes.ts`. All three failed on the socket of 0.3.0, and on an adapter that holds nothing.
