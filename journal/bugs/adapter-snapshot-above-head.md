# The adapter read a block that it had just unwound

**Found by** an independent model tester of the TypeScript client.

**How it showed.** A `committer` unwound block 3, and `getSnapshot(3)` and `fork(3)` still gave it. Aztec refuses both.

**Cause.** A number above the node's head was looked up in the cluster's chain.

**Fix.** Once a node has synced or unwound, such a number is `block_not_found`.

**Test.** `no node unwinds a finalized block, or finalizes or reads one that it lacks`, in `reorgs.test.ts`.

**Cost.** None.
