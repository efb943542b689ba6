# A hold on a lost block covered none of its ancestors

**Found by** an independent model tester, from reading.

**How it showed.** A restore lost a node's tip. Its next repeat ended its hold, and a lagging node dropped the blocks that were left.

**Cause.** A lost block has no header, so its height was taken for 0.

**Fix.** Such a hold covers every canonical block with a lower number, until the tip's height at that request is final.

**Test.** `a node whose tip a restore has lost holds the blocks that are left`, and `lost-voters.ts` for the leap of `admin lost`, on both connectors.

**Cost.** It may cover a block that was no ancestor, until the node next syncs. It does not cover a later copy of an ancestor.
