# TypeScript: a commit of a proposal got an earlier call's verdict

Found by an independent model tester of the TypeScript client. [ts-live-proposal-not-found](ts-live-proposal-not-found.md) has the cause, the fix and the test.
