# A test restarted a server before its last thread had ended

**Seen.** `a_client_that_is_locked_out_…` timed out once at a load of 200, and then passed 208 runs. Its harness dropped the error of a server that failed to start, so nothing said why.

**Tracing.** We made the harness print that error, and ran 80 copies at a time on six cores. Five of about 110 finished runs failed, each with "is in use by another server". Plain load had not shown it, since it takes one starved thread beside another that runs.

**Cause.** `serve` returns without joining its threads, because a disk may hang one for good. A thread that is still at work keeps the directory's lock, as it must while it can write. A real server's exit ends both. The tests' servers share one process, and the next start came first.

**Fix.** The tests were wrong, and `serve` now documents the rule. The server's harness and the fault tests' wait for the lock after a stop, as the replica's always did. So a server that never lets go now fails the test that stops it.

**Not chosen.** To wait in `serve` needs a deadline, by which every exit on a hung disk would be later.
