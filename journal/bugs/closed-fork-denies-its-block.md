# Python said `fork_not_found` of a commit that had won

**Found by** an independent model tester of the clients.

**How it showed.** A timeout or Ctrl-C during a commit left the `with` block, which closed the fork. The handler's second `commit()` was `fork_not_found`, though the block was the tip.

**Cause.** Every call on a closed object got that answer. [TypeScript's views](view-closed-denies-commit.md) had been mended alone.

**Fix.** The Rust client has a type `Fate`: uncommitted, in doubt or won. It replaces the pipeline's flags, and each kind of fork gives it behind the commits that were called. Python keeps it at `close`, and answers later commits from it. `attempt` and `attempt_in_doubt` outlast `close` too.

**What else was considered.** To keep the fork open after `close` would hold its memory on the server, and would let a closed fork make a new attempt.

**Test.** The three cases that need `closed_handle` in `crates/client/tests/call-rules.txt`, and `test_a_timeout_that_has_left_the_block_leaves_the_attempt`.

**Cost.** None.
