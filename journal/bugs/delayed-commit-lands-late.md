# A builder's delayed commit landed after a later block

**Found by** an independent model tester.

**How it showed.** The commit of A3 was held up for 200 ms, while another node committed B3 and unwound it. A3 became the tip, and no node could follow the return to B.

**Cause.** After `stale_base` the fork tried again if its base was still the tip. But a tip can come back.

**Fix.** `HoldHead` also gives the number of the next commit, and the fork tries again only if that is unchanged. Looking for the newest commit first would have cost each commit two round trips. A sync still decides anew after `stale_base`: its source gave that block, so it is a witness and can drop it again.

**Cost.** None.

**Test.** `a builder's commit loses if another block comes and goes while it is on its way`, in `reorgs.test.ts`.
