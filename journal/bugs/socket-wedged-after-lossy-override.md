# A socket node whose blocks an override lost never synced again

**Found by** an independent model tester of the clients' fixes.

**How it showed.** Its error named `FORKWOOD_WITNESS_OF` with a lost block, and that restart exited with "it is of another chain". The adapter goes on by itself.

**Cause.** `find_or_commit` searched from a lost number, and `load` took a lost tip for another chain.

**Fix.** A running node goes back to its last block that the cluster still has, and refuses that one sync or fork, so that Aztec gives it the blocks again. A node that starts on a lost tip syncs anew from genesis, since only the lost header named its ancestors.

**Test.** `nodes whose blocks an override has lost go on…` in `lagging-nodes.ts`, for both connectors, and `a node whose tip an override has lost can build…` in `reorgs.test.mjs`.

**Cost.** One more request for a sync whose parent is not the tip.

**The first fix** noticed the loss only in a sync. An independent model tester showed, as `socket-stays-on-lost-tip`, that a builder whose source has no new block then fails every fork.
