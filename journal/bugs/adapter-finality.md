# The adapter unwound finalized blocks, and finalized blocks that it lacked

**Found by** an independent model tester of the connectors.

**How it showed.** With block 4 finalized, a `committer` or a restarted node unwound to 2. A node at block 3 finalized the cluster's block 6, which it had never compared.

**Cause.** The check of finality was left to the cluster's rewind, which those nodes skip or are denied. A number above the head meant the cluster's block.

**Fix.** The node checks both itself. Comparing with the cluster's finalized height, as was first suggested, would trap a node on an orphan below that height. So the node's finalized block is the last finalized one of its own branch, which is also what its status gives.

**Test.** `no node unwinds a finalized block, or finalizes or reads one that it lacks`, in `reorgs.test.ts`.

**Cost.** A node that starts while its source is below the finalized block gets errors until the source has passed it.
