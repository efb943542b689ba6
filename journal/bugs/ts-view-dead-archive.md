# TypeScript: a view's misses waited for a dead archive

Found by an independent model tester of the clients. [ts-racing-archives](ts-racing-archives.md) has the cause, the fix and the test.
