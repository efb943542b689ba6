# After `admin skip-catch-up` no Aztec node could sync or start

**Found by** an independent model tester of the clients.

**How it showed.** Each sync of a new block, and each start, failed with "it was lost when an operator skipped a catch-up".

**Cause.** The connectors walk the block numbers to find dropped commits, and an override skips 10 million.

**Fix.** Each connector has one walk, which leaps from the first skipped number by `BlockNumber::LEAP`. A socket whose own tip was lost, or is ahead of a restored cluster, says to delete its file.

**Test.** `nodes sync, start and follow a reorg across the numbers that an override skips`, in `lagging-nodes.ts`. It also ties the adapter's copy of the constant to the servers'.

**Cost.** The size of the leap is now part of what clients rely on. A socket holds all headers at once while it starts.

**Considered.** Ending the walk at a skipped number. That misses dropped commits beyond it, and so makes a false witness.
