# TypeScript: any read on a view's fork sent all unanswered misses again

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** 100,000 `get`s and `roots()` in one turn took 2 to 2.8 s, where 0.2.0 took 0.8 s.

**Cause.** The fix of [view-get-then-put-pruned](view-get-then-put-pruned.md) sent the standing reads at every flush, even one with nothing to write.

**Fix.** They go only before a change, a commit or a close.

**Test.** `call-order.test.ts`: "a read of the roots does not send the misses again".

**Cost.** Before a change they are still one op each, and not one for each tree.
