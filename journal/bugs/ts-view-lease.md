# TypeScript: a view that was read all the time lost its fork to the lease

**Found by** an independent model tester of the TypeScript client.

**How it showed.** With a `get` every 100 ms the lease ran out, which showed once the base had left the window.

**Cause.** Hits need no server and misses go to the base, so nothing used the fork.

**Fix.** Any use of the view renews its fork, at most four times a lease.

**Test.** `call-order.test.ts`: "a view that is only read keeps its fork".

**Cost.** Those renewals.
