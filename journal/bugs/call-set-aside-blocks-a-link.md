# A Rust call that was set aside blocked all later calls to its server

**Found by** an independent model tester, after the model test of branches had hung once in twelve runs. That test polls calls once, and awaits them later.

**How it showed.** On a new client, three calls were polled once and kept. A fourth never ended. It did if the three were dropped.

**Cause.** Every call took its link's async lock to get the connection. That lock is fair, so it passes to the next waiter even if nobody polls that one.
The hang itself left no trace. With a pause of 3 ms in a quarter of the lock's uses, that test hung in 4 of 4 runs with the old wait, and in none of 16 with the new.

**Fix.** A call that finds the lock taken waits for it in a task of its own, as a dial already did.

**Test.** `server::shared_connection::calls_that_are_started_and_set_aside_hold_up_no_other`.

**The search for archives** held such a lock too, while it fetched the list of servers. A read of a pruned block that was set aside just then made the client's other such reads hang. It now runs in a task as well.
`a_search_for_archives_that_is_set_aside_…` sets a read aside at each of its waits in turn, and hung before that.
