# TypeScript: roots were shared between a view and its caller

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** Reversing a root in place changed `view.proposal`, or lost the fork when it had to move.

**Cause.** The fix of [view-shares-cached-buffers](view-shares-cached-buffers.md) copied cached answers, but the record for a replay keeps the decoded roots too.

**Fix.** `Genesis` copies roots and metadata where it turns a reply into the caller's type.

**Test.** `call-order.test.ts`: "a view keeps the roots that it has handed out".

**Cost.** A copy of 32 bytes for each root.
