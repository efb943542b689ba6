# A restored cluster took an indexer's cursor

**Found by** an independent model tester, with `cursor-outlives-a-restore`.

**How it showed.** An indexer at block 6 resumed on a cluster that was restored from block 3. It kept three lost blocks, missed three new ones, and got no error.

**Cause.** A cursor was a bare count of events, so any cluster with that many took it.

**Fix.** Servers put 20 bits of a hash of the cluster's name above the count, and refuse another tag. A cursor is still one number below 2^53, so no client's types changed.
The bare cursors of earlier releases still resume, except on a chain that this release has restored.

**Tests.** `server::events::a_cursor_of_another_cluster_is_refused` and `cli::survivors`.

**Considered.** Leaping the count at a restore. That leaves a cluster that was founded afresh, or on an import, taking the old cursors.
