# Some seconds of failed reads made a voter delete its sound log

**Found by** an independent model tester, as the worse form of [one failed read](failed-read-drops-sound-logs.md).

**How it showed.** All voters' reads failed for 6 s after a start, or for 20 s while they ran. The cluster never served again, and after a kill an acknowledged block was in no log and no state.

**Cause.** The voter set its log aside, and failed to read the empty one that it began. At the next try it set that one aside, in place of the first.

**Fix.** A log that has not caught up never replaces the one that was set aside. That came with the sibling's fix, which saved the block but not the cluster: it had to read the new log to know that it was empty. The files' lengths now tell that.

**Test.** `cli::survivors::so_it_does_if_the_next_log_did_not_read_either`.

**Cost.** None.

**Found again** by the tester of that first fix, as `read-glitch-still-drops-sound-logs`. Its `restore-still-omits-set-aside-log` was the same failed read, which a restore took for a log with records. That look-up now fails with its error.
