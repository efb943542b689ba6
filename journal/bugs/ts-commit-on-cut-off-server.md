# TypeScript: a server that was cut off held a builder for 25 s

Found by an independent model tester of the clients. [ts-racing-archives](ts-racing-archives.md) has the cause, the fix and the test.
