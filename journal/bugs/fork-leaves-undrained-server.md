# A new fork left a server whose drain had ended

**Found by** an independent model tester, by reading. Rank 3.

**How it showed.** In Rust, the first replayable fork on such a server was rebuilt for nothing.

**Cause.** The client remembered the drain until the next answer to a request there, and the move came before any.

**Fix.** A server that opens a fork is not draining. TypeScript keeps that flag for each fork, and lacked the bug.

**Test.** `server::draining::a_new_fork_does_not_leave_a_server_whose_drain_has_ended`.

**Cost.** None.
