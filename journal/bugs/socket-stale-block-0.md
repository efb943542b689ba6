# The socket answered block 0 from another network's genesis

**Found by** an independent model tester of the clients.

**How it showed.** A directory that had served one network was pointed at another. Once that cluster had pruned block 0, reads and forks of it gave the old network's leaves.

**Cause.** The store that stands in for a pruned block 0 was kept in the data directory, and opened again without comparing its genesis.

**Fix.** It holds nothing but the genesis, so each run makes it anew in a scratch directory.

**Test.** `block 0 is of the cluster's genesis, whichever the directory served before`, in `nodes.test.mjs`.

**Cost.** The first read of a pruned block 0 in each run creates a store. A `block-0` folder that 0.2.0 left is unused, and may be deleted.
