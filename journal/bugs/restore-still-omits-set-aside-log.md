# A log that was set aside was forgotten after a crash

**Found by** an independent model tester of [the fix that takes such a log back](failed-read-drops-sound-logs.md).

**How it showed.** A lone voter was killed between setting its log aside and making the next. It never served again, and a restore said "verified" without an acknowledged block.

**Cause.** Only an empty successor showed that the old log was still the voter's. A missing one passed for a loss. A restore that starts from a backup also read `raft/log` by its name.

**Fix.** A missing successor counts as empty, unless the voter has caught up since. Every reader asks one function where the log is.

**Cost.** None.

**Test.** `replica::disks::a_log_that_was_set_aside_counts_though_a_crash_came_before_the_next_was_made`.
