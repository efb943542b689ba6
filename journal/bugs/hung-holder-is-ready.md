# A holder whose writes hung stayed ready

**Found by** an independent model tester, with the script `hung-holder-is-ready`. Rank 3.

**How it showed.** Thirty seconds into a hung sync, `/ready` said 200, and no extent was short.

**Cause.** A holder timed only its reads. A fold counted as stalled after a minute, and only for the leader.

**Fix.** The disk itself times every change, by [the rule](../what-will-last.md). Such a holder does not serve in its status, and its heartbeat says that it is stalled, so no drain counts on it.

**Test.** `cli::readiness::a_holder_whose_syncs_hang_is_not_ready_and_does_not_let_a_twin_stop`.
