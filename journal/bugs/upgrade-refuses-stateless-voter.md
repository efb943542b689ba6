# A voter with only its log could be neither upgraded nor started

**Found by** an independent model tester.

**How it showed.** A voter of a spread 0.3.0 cluster had got a new disk, and was stopped before its copy began. `upgrade` refused it and left its `[spread]`, for which `serve` demanded `upgrade`.

**Cause.** `upgrade` had a list of its own of the directories without a store.

**Fix.** It passes over any directory without a base that `serve` would take, such as an archive that has only its history.

**Cost.** None. A base without its chain is still refused, since it may have a part's only copy.

**Test.** `a_voter_that_has_only_its_log_needs_no_upgrade` in `crates/forkwood/tests/cli/directories/healing.rs`.
