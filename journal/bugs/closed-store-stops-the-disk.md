# A closed store's late sync stopped its server's disk

**Found by** CI, once. [The fence around a closed store](reopened-store-has-two-writers.md) caused it.

**How it showed.** A replica that was started again in the same process said "no writes follow a failed sync (its store has been closed)". A server that replaces its store by a copy would have exited in the same way.

**Cause.** The fence's refusal counted as a failed sync, and all handles of a disk share that latch.

**Fix.** A sync passes the fence before anything can latch.

**Test.** `a_late_sync_of_a_closed_store_does_not_stop_the_disk`, in the disk's `fence.rs`, which fails without the fix.

**Cost.** None.
