# TypeScript: an idle view was lost to an outage by its own renewal

**Found by** an independent model tester of [the fix for a view's lease](ts-view-lease-counts-from-renewal.md), which caused it.

**How it showed.** The servers were down for 20 s of a view's lease, during which it was not used. Afterwards every call was `fork_not_found`.

**Cause.** The timer renewed with an ordinary call, which gave the fork up when no server answered. An idle fork otherwise waits for its next use. I had taken that for a cost which Rust has too, and it has not.

**Fix.** The timer sends an empty request if the stream is whole, and waits for nothing.

**Test.** `call-order.test.ts`: "an outage costs a view nothing while it is not used".

**Cost.** In the account of that fix.
