# An adapter that never synced stopped following the tip

**Found by** an independent model tester of the clients.

**How it showed.** A node that only reads asked for its status twice, a window apart. From then on it read that block as the latest, and called a spent nullifier absent. A builder that had asked once, and then committed a fork, stayed on that block.

**Cause.** Every move of the head marked the node as synced, also the two that no sync or unwind makes.

**Fix.** Those two move the head alone.

**Test.** `a node that never syncs follows the tip…` in the adapter's `reorgs.test.ts`.

**Cost.** None.
