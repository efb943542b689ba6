# An adapter that fell a window behind leapt to the cluster's tip

**Found by** an independent model tester.

**How it showed.** A node that had synced 2 blocks gave 14 as its tip. Its synchronizer then tried to unwind final blocks.

**Cause.** The adapter gave up any head that it could not read.

**Fix.** A node that has synced keeps a head that is of the chain. That block is final, so its `archive` leaves are read at the tip, and the node catches up by them.

**Test.** `a node that falls a window behind keeps its tip, and catches up`.

**Cost.** Its other reads are `block_pruned` meanwhile. A head that is both dropped and unreadable, or lost, still gives way to the tip.
