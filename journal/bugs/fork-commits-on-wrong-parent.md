# A fork committed its block on another parent than the header named

**Found by** an independent model tester.

**How it showed.** A4, a child of A3, was executed on a fork of B3, which had the same state. `fork.commit()` won. Another node then synced A4, and read an archive root that no real block has.

**Cause.** [An earlier fix](adapter-commits-on-wrong-parent.md) checked the parent only where a sync commits. A fork never did, and nor did a sync that found its block.

**Fix.** One function, `isParent`, compares the archive and the block number. Every path that commits a block or finds one uses it, so a block that 0.4.0 misplaced is not taken either. The check is in `commit` and not in `updateArchive`, where Aztec has none. The socket checks both before it looks for a block, and commits no forks.

**Cost.** A sync that finds its block reads one more header, beside another read.

**Test.** `a fork is committed only on the parent that its header names, and found only there`, in `reorgs.test.ts`.
