# TypeScript: a view's `get` gave the value from before its own `put`

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** A block had more writes than `cachedKeys`, one write was refused, and a `get` followed a `seal` that nobody awaited.

**Cause.** The fix of [view-get-then-put-pruned](view-get-then-put-pruned.md) brought it. Its fallback read the fork directly, where the old one went through `ask`, which fails with the writes before it. I had looked only at what the read must not see, and not at what it must.

**Fix.** Both go through `Writer.#behind`.

**Test.** `call-order.test.ts`: "a read behind a refused write and a seal…".

**Cost.** None.
