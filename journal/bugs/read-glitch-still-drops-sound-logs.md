# Two seconds of failed reads still cost a voter its log

**Found by** an independent model tester of [the first fix](failed-read-drops-sound-logs.md).

**How it showed.** Reads of the log failed for 2 s while two of three voters started, and the cluster never served again.

**Cause.** Raft's own retry could not read the new, empty log, and so gave up the mark that the old one had been intact.

**Fix, cost and test** are those of [the same fault on all voters](failed-reads-delete-sound-logs.md).
