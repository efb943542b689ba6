# TypeScript: a view's commit read its arguments late

Found by an independent model tester of the clients. [ts-view-block-behind-refusal](ts-view-block-behind-refusal.md) has the cause, the fix and the test.
