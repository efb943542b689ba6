# TypeScript: a loop of nothing but cache hits lost its fork to the lease

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** `await view.get(…)` of a cached key, in a loop for longer than the lease.

**Cause.** The fix of [ts-view-lease](ts-view-lease.md) queued the renewal, but such a loop never leaves the event loop's turn. Its test slept between reads, which hid that.

**Fix.** The read that queues a renewal yields.

**Test.** `call-order.test.ts`: "a view that is only read keeps its fork". It no longer sleeps.

**Cost.** One turn of the event loop for each renewal.
