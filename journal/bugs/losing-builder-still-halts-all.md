# A builder whose block lost still halted every adapter

**Found by** an independent model tester.

**How it showed.** All nodes waited for an operator if the builder was only a committer, had restarted, had lost the reply, or was built upon.

**Cause.** Only that builder's memory knew that no source had given the block.

**Fix.** A fork's commit ends its metadata with the id of its builder's hold. Any admin whose source gives a rival may drop such commits, if each builder is itself or still has a hold. That hold then decides. Copies of a block are compared by the first 32 bytes of their metadata.

**Considered.** Dropping any fork's commit that nobody holds. A block that won is marked too, so a node that lags on an orphan would drop it while the others restart.

**Test.** `a committer's block that loses halts no node`, `a builder whose block loses drops it, though it…`, and for the limit `an adapter that only commits holds its block, which stays once it has gone`.

**Cost.** Nodes still wait if the builder has been closed for good, or is only a committer and has gone back to a final block, where it has no hold.
