# TypeScript: a commit of a proposal was called lost, and won

Found by an independent model tester of the clients. [ts-live-proposal-not-found](ts-live-proposal-not-found.md) has the cause, the fix and the test.
