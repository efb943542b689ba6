# A node acknowledged a block that was dropped just before its hold

**Found by** an independent model tester, from reading.

**How it showed.** A sync committed or found its block, a rewind was logged, and then the hold. The sync succeeded.

**Cause.** The socket did not look again. The adapter did, but only for a replacement, and after it had moved its head.

**Fix.** A block that was of the cluster's chain must still be once it is held. Otherwise the sync is refused with no effect, and Aztec asks its source again.

**Test.** `a block that is dropped just before it is held is not synced`, on both connectors.

**Cost.** One more read in each sync of the socket. A node whose source gives the block again reads the dropped copy, as any node that lags does.
