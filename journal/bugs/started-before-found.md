# A voter that was started before `found` cannot be founded

**Found by** an independent model tester.

**How it showed.** `found` said that the directory belongs to a server already. Emptying it cures that, which nothing says.

**Cause.** A server that waits makes `raft/`.

**Fix.** `found` deletes a `raft/` that has only a log without a record and the key for receipts, if there is nothing else of a store and the voters file shows no run. Such a directory says no more than an empty one. `restore` and `import` still refuse it.

**Cost.** None.

**Test.** `cli::one_off::a_voter_that_was_started_too_early_can_be_founded`, which had been expected to fail.
