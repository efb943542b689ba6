# Forked Python processes shared attempt ids

**Found by** an independent model tester of the clients.

**How it showed.** In children of `multiprocessing`, `rewind` and `finalize` reported success and did nothing, and valid commits were refused.

**Cause.** Ids came from the calling thread's generator, which each child inherits in the same state. And the log gives an id its first verdict whatever command comes under it, which only commits checked.

**Fix.** Attempt ids and resume tokens come from the operating system. A server gives a rewind or a finalization a success only if the chain shows its effect, and otherwise refuses it as `invalid_argument`. Settings were [mended later](reused-attempt-gives-other-success.md), in another way.

**What else was considered.** Reseeding in Python's hook for `fork` would miss Rust programs that fork. Storing each command's digest with its verdict would cover every command, but changes the chain's format.

**Test.** `test_child_processes_share_no_attempt` in `clients/python/tests/test_waiting.py`, and `a_rewind_or_finalization_does_not_get_the_success_of_another_with_its_id` in `crates/server/tests/server/chain.rs`.

**Cost.** System calls for each id, and two look-ups of headers for each rewind or finalization.
