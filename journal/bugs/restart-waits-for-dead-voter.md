# A restart waits for a dead voter

**Found by** the design of the [survey](../catching-up.md), and listed by an independent model tester.

**How it shows.** With three voters and one dead, a restart of another stops the chain, though a majority runs.

**Cause.** The restarted voter cannot tell its disk from an older copy. If it is one, only the dead voter may have the last acknowledged blocks.

**It stays, by design.** A timer would be [`admin lost`](../lost-voters.md) on nobody's word. A mark of a clean stop would be in a snapshot too. The wait ends when the dead voter returns, even empty, or with that command, which `status` names. With five voters, one restart beside a dead one does not wait.

**Test.** `cli::lost_voters::after_a_power_cut_with_one_voter_dead_…` holds both the wait and its end.

**Cost.** No blocks until the voter returns, or an operator acts.
