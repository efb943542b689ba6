# A builder whose source lagged rewound its own commit

**Found by** an independent model tester of the TypeScript client.

**How it showed.** A node committed the fork that built block 3, and another synced 3 to 5. The builder polled a source that was still at 2, and the cluster lost all three.

**Cause.** `fork.commit()` moved the head as if the source had given the block, so the unwind counted as a reorg.

**Fix.** A fork's commit is no evidence. If the block is never published, the next slot's block replaces it. Letting the builder replace it with any rival was weighed and left: a late source would then drop a true block.

**Test.** `a builder's own commit is no sign that its source has had the block`, in `reorgs.test.ts`.

**Cost.** A block that was committed and never published stays the tip until another is synced, and until then a fork of its parent cannot commit. A true rival of an earlier slot needs an operator.
