# A return to blocks that had left the window could never be synced

**Found by** an independent model tester of the clients.

**How it showed.** With a window of 8, the chain went from five blocks to five others and back. After the steps that the error advised, each sync failed with `block_pruned`, on new nodes too.

**Cause.** Dropped blocks were made again from the cluster's `changes`, which are pruned.

**Fix.** They now come from the source: see [aztec-restart-revives-orphans](aztec-restart-revives-orphans.md). The adapter gives the operator's step where it gave `block_pruned`.

**Test.** `the operator's step also brings back blocks that have left the window`, in `lagging-nodes.ts`.

**Cost.** Without a witness such a return needs the operator, since a node cannot read its way to the block that would prove it.
