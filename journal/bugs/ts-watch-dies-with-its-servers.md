# TypeScript: a watch ended once its first servers were replaced

Found by an independent model tester of the clients. [ts-racing-archives](ts-racing-archives.md) has the cause, the fix and the test.
