# An archive without `archive = true` waited only 2 s for a voter's log

**Found by** an independent model tester of the core, as a lead from reading the code.

**How it showed.** Two voters had short logs, and the third was away for 5 s. The archive copied the state, which leaves a gap in a history.

**Cause.** A store that has a history stays an archive without the setting, but [the wait of 30 s](one-short-log-forces-a-copy.md) went by the setting.

**Fix.** It goes by the store.

**Test.** `replica::followers::an_archive_waits_for_a_voter_whose_log_may_reach_back_whatever_its_config_says`.

**Cost.** None.
