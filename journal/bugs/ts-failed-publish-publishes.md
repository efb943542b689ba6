# TypeScript: a publish failed, and published

Found by an independent model tester of the TypeScript client. [ts-live-proposal-not-found](ts-live-proposal-not-found.md) has the cause, the fix and the test.
