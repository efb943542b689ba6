# Two Aztec nodes could share one hold

**Found by** an independent model tester.

**How it showed.** A socket was started on a clone of another's disk, lagged on an orphan, and dropped the other's blocks. Two adapters that were opened together under one name did the same.

**Cause.** A clone has the same id and inode. Runs that start together also leapt to the same `seq`, so neither ever saw a higher one.

**Fix.** The leap is random, in both connectors. The run with the lower one takes a new id at its next request, within 2 s.

**What cannot be known.** While the original is stopped, its clone is bit for bit the original on another machine. To tell them apart by the host's name would strand a hold at each new container, and so halt reorgs in plain use. The manual says which files to delete on a clone.

**Test.** `so do two that start together` in the adapter's `reorgs.test.ts`. The socket's race has no test in the project.

**It stands** for a clone of a stopped socket. `expected to fail: nor does a clone of its disk`, in the socket's `reorgs.test.mjs`, shows the original's block being replaced. To mount a real clone needs root, so the test renames the directory, which keeps its inodes, and leaves a copy at the old path. A renamed directory is meant to keep its hold, so a fix needs a sign of identity that is not on the disk, and the test must then give the clone its own.

**Cost.** None.
