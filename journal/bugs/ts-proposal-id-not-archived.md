# TypeScript: an archived block was gone by its proposal's id

Found by an independent model tester of the clients. [ts-racing-archives](ts-racing-archives.md) has the cause, the fix and the test.
