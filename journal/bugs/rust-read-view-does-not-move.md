# A Rust view that was only read did not move to a new fork

**Found by** an independent model tester of the clients.

**How it showed.** A view made one `put`, and then only `get`s. Its server restarted. Three leases later its base left the window, and the next `get` was `fork_not_found`, though there had been time to rebuild.

**Cause.** Such a view reaches its fork only to renew the lease, and it dropped the renewal's answer.

**Fix.** A renewal is a read like any other, so it rebuilds a lost fork. If no server can be reached, the fork is not lost for that. TypeScript already renewed this way.

**Test.** `a_view_that_is_only_read_…` in `crates/server/tests/server/view_edges.rs`.

**Cost.** A call that comes during a renewal waits for that round trip.
