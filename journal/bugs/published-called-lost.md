# A published proposal is called lost while its holders are silent (open)

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** Its home restarted, and the servers with copies were paused for 4 s. `proposal` and `commitProposal` said `fork_not_found`, and the same commit won afterwards. 0.2.0 does it too.

**Cause.** `locate` in the store's `proposal_transfer.rs` takes a peer that gives no answer for one that lacks the proposal. That is from reading.

**Fix.** None has been tried. Answering `unavailable` whenever a peer is silent would make every lost proposal `unavailable` for as long as one machine is off, so it needs a bound, and `Peers::ask` must tell a refused connection from silence.

**Test.** `open-bugs.test.ts`, expected to fail.

**Cost.** None yet.
