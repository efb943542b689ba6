# TypeScript: after a refused seal, a live view's read said `fork_not_found`

Found by an independent model tester of the TypeScript client. [view-get-then-put-pruned](view-get-then-put-pruned.md) has the cause, the fix and the test.
