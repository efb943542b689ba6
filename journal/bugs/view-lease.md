# A view that was read all the time lost its fork to the lease

**Found by** an independent model tester of the Rust client, with no fault. Once the base had left the window, `get` gave `fork_not_found` and the view's writes were gone.

**Cause.** Hits and small writes send nothing, and misses name the base and not the fork. Nothing renewed the lease.

**Fix.** Each call notes a use, which costs one load of a flag. A quarter of a lease after the last renewal, the writer waits for a use and renews. So the first use after a pause renews at once, and the
last is followed by one. A plain timer that looked at the flag would have lost a fork that is used late in its lease. An idle view still ends, as a fork does.

**Test.** "a fork that is read lives beyond its lease" in `crates/client/tests/call-rules.txt`.

**Cost.** One small request each quarter lease. The client takes the shortest lease that any server has described to it, and may not have asked the fork's.
