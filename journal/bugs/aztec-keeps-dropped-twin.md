# A node that missed a reorg and its return stayed on the dropped copy of its tip

**Found by** an independent model tester of the clients.

**How it showed.** On the adapter its `fork.commit()` was always `stale_base`. On both, its tip was `block_pruned` once the old copy had left the window.

**Cause.** A node took the new numbers only at its next sync.

**Fix.** The adapter forks the canonical copy. Reads on both, and the socket's forks, turn to it when their own copy is pruned.

**Test.** `a node that missed a reorg and its return…`, in `reorgs.test.ts` and `reorgs.test.mjs`.

**Cost.** One more request for each of the adapter's forks.
