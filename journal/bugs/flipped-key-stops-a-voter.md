# A flipped bit among a layer's keys stopped a server for a pass of the scrub

**Found by** an independent model tester.

**How it showed.** After a reorg that included the same nullifiers again, a server applied no block, and asked no peer for a repair.

**Cause.** Indexing a new layer reads older layers' keys. Its error was retried, and noted nowhere.

**Fix.** That error has the layers checked, as does one in the paths of a slice. It costs nothing.

**Test.** `faults::repair::a_damaged_key_that_only_the_next_block_reads_…` in the store.
