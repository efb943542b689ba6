# After a squash, the id's witness was only its last sub-block's

**Found by** an independent model tester.

**How it showed.** A follower that had yet to apply an acknowledged squash gave a witness with one of the block's three nullifiers.

**Cause.** The read index was taken only if no copy of the proposal was found.

**Fix.** `Node::current_proposal` takes the read index unless the proposal is known to be committed. It serves the answers that a commit changes: the witness, `GetProposal`, and `leaf_block` at the id. The cache of witnesses comes after it. Other reads and new forks at the id still ask no peer.

**Test.** `server::squash::a_server_that_may_have_missed_a_squash_gives_no_answer_that_one_would_change`.

**Cost.** For an uncommitted proposal those three calls take a round trip to the leader, and are `unavailable` without one.
