# A Rust call that was set aside blocked all later calls to its server

**Found by** an independent model tester, after the model test of branches had hung once in twelve runs. That test polls calls once, and awaits them later.

**How it showed.** On a new client, three calls were polled once and kept. A fourth never ended. It did if the three were dropped.

**Cause.** Every call took its link's async lock to get the connection. That lock is fair, so it passes to the next waiter even if nobody polls that one.
We did not prove that the test's hang was this: it left no trace, and did not come again.

**Fix.** A call that finds the lock taken waits for it in a task of its own, as a dial already did.

**Test.** `server::shared_connection::calls_that_are_started_and_set_aside_hold_up_no_other`.

**What stands, from reading.** The search for archives holds such a lock while it fetches the list of servers. A read of a pruned block that is set aside just then should hold up other such reads.
