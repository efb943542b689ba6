# A voter with slow syncs never voted again after a copy

**Found by** an independent model tester.

**How it showed.** With syncs of 0.8 s and a block each second, a voter copied the state and stayed one block behind, but was not ready until the blocks stopped.

**Cause.** It had 2 s to get the position that the leader named onto its disk. A sync that was given up counted for nothing, and each try named a later position.

**Fix.** The voter has no deadline, and the leader waits as long as it does for an append. The call still ends when the voter falls silent or the leader changes.

**Cost.** After a long copy the position may be older than the leader's log, and a second one is then needed.

**Test.** `a_voter_whose_store_syncs_slowly_…` in `crates/replica/tests/cluster/slow_voters.rs`.
