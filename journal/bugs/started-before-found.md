# A voter that was started before `found` cannot be founded

**Found by** an independent model tester.

**How it showed.** `found` said that the directory belongs to a server already. Emptying it cures that, which nothing says.

**Cause.** A server that waits makes `raft/`.

**It stands.** `cli::one_off::a_voter_that_was_started_too_early_can_be_founded` is expected to fail.
