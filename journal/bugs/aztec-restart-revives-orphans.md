# A lagging Aztec node that restarted after a rewind committed its orphans again

**Found by** the seeded test of lagging nodes, and then listed as a known issue.

**How it showed.** The chain was pruned, and the cluster rewound. A node that lagged restarted before the next block, and brought an orphan that the cluster never held. Its dropped ancestors came back, which cost a second rewind. No restart was needed if the chain had returned to a part of the branch.

**Cause.** Two rules let a node that was no witness commit dropped blocks: that it had started after the rewind, and that the newest commit was the tip. Neither is evidence. The first was there to give the operator a step, and every restart took that step.

**Fix.** Only a witness commits a dropped block. The operator makes a node one by naming the newest commit, with `FORKWOOD_WITNESS_OF` or `witnessOf`, so the word lapses with the next commit. On the adapter a later slot does too, if the tip replaced the dropped blocks.
Such a node goes back to the cluster's chain, and commits the blocks one by one as its source gives them again. The code that made blocks again from `changes` is gone.

**Test.** In `lagging-nodes.ts`, for both connectors: `a node that lags and restarts after a rewind…` and `…after a return to a part of its branch`. Two older cases asserted the error's old advice, and one followed it; they now assert and follow the new one. The seeded runs are unchanged, and 40 more seeds passed on each connector with no operator.

**Cost.** A return now waits for an operator if its witness is gone, or on the adapter has restarted, and no later block had replaced the branch. That includes syncing the same blocks again after `forkwood rewind`. A return that the adapter learns from a slot takes one more round of Aztec's synchronizer.

**Considered.** Standing in after some minutes with no commit: that narrows the fault and keeps it. Comparing a block's time with the rewind's: the cluster stores no time, and the first new block of a returned branch is older than the rewind anyway.
