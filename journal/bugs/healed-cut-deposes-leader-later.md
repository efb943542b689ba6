# A partition that had ended deposed the leader later

**Found by** an independent model tester of [the fix for a leader that cannot dial](leader-that-cannot-dial-stays.md), which caused it.

**How it showed.** An idle leader was cut off for a while. At its next slow block it stood aside.

**Cause.** Heartbeats that were not sent counted as failed tries, and only a delivered entry ended those.

**Fix.** Any answer that shows the whole log ends them.

**Cost.** None.

**Test.** `replica::quorum::a_leader_that_was_cut_off_while_idle_does_not_take_a_slow_entry_for_a_failed_one`.
