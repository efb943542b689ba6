# A dead run's late hold can outrank the next run's

**Found by** an independent model tester of [the random leap](cloned-sockets-share-a-hold.md), which caused it. Rank 3.

**How it shows.** A named adapter's first hold stalls on its way, and arrives after the node was killed and restarted. The new run's reorg then waits for that hold, until finality or an operator's `rewind`. No block is dropped. The socket should do the same, by reading.

**Cause.** Both runs leap from the same `seq`. Half of the time the dead run's leap is larger, so the live one takes a new id.

**It stands.** No fix was built. The leap should rise with the chain's version, which each start raises, and keep its random part below that. That is no small change: the adapter's `seq` must fit in 53 bits, and the socket's release of a cleared directory relies on the size of a leap. The leap is not undone, since the bug before it dropped blocks.

**Test.** `expected to fail: the late hold of a dead run …` in the adapter's `reorgs.test.ts`. It delivers the request itself, and has 40 even chances of the larger leap. The socket has no test.

**Cost.** That wait.
