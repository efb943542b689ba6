# An adapter that restarted halfway through a return waited for an operator

**Found by** an independent model tester of the clients' fixes.

**How it showed.** The chain returned to a branch. One node had rewound the cluster, or also committed the first block again, and restarted. From then on every node refused each new block, and named `witnessOf`.

**Cause.** A new block on dropped ones proves a return if it is later than the block that replaced them. The adapter looked for that block only at the tip, and after half a return it is dropped itself.

**Fix.** It looks among all commits since the last one on the dropped branch. One of those must be later than the dropped blocks, and the new block later than all of them. A socket saves that it is a witness, and was not affected.

**Test.** In `lagging-nodes.ts`, for both connectors: `a node that restarts halfway through a return goes on`, which replaces the adapter's own, and `…after the rewind of a return…`. `…a return which the cluster has made and undone…` guards the other side.

**Cost.** A block of the same slot no longer counts as having replaced a branch.

**Considered.** The tester's evidence, a second copy of the dropped blocks' parent. The chain may have returned to only that part, and a lagging node would then commit orphans.
