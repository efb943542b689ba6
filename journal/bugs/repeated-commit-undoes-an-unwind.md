# A builder's commit moved its tip back onto blocks that it had unwound

**Found by** an independent model tester, by reading.

**How it showed.** A node committed a fork, unwound that block and called `commit` again. Its tip was then the unwound block. So it was after the commit of a fork whose base it had unwound.

**Cause.** Every verdict moved the head, if its number was higher.

**Fix.** Only the first verdict does, and only if the node has the base and the block is still canonical. That step now takes its turn among syncs and unwinds. The repeat still gives the block, since an attempt has one verdict.

**Cost.** A commit reads one more header, and its answer waits for a sync that is under way.

**Test.** `a builder's commit, new or repeated, does not undo its unwind`, in `reorgs.test.ts`.
