# A fault while a log was set aside, or taken back, dropped it

**Found by** an independent model tester.

**How it showed.** One read of a lone voter's sound log failed. Then the voter could not make the next log's directory, or was killed before that, or was killed while it took the log back. It never served again. After either kill, a restore said "verified" without acknowledged blocks.

**Cause.** All three leave `raft/damaged-log` and no `raft/log`, which passed for a lost log.

**Fix.** [That of the same state, which another tester found](restore-still-omits-set-aside-log.md). The tester's script fails in all three ways before that fix, and in none after it.

**Cost.** None.

**Not checked.** The tester read that a kill between the two renames of either step leaves a sound log without its `intact` mark.

**Test.** `replica::disks::a_log_that_was_set_aside_counts_though_a_crash_came_before_the_next_was_made` starts a voter from that state.
