# A copy of the state synced each layer in turn

**Found by** `holders::a_follower_joins_by_one_copy_…`, which once gave up after 90 s at a load of about 90. Its new archive had copied the state by then, and was still 200 entries behind.

**How it showed.** The timeout did not recur. But with 15 ms added to each sync, the archive's copy took 35 s instead of 5 s. `strace` showed about 260 layers in those seconds, each with four syncs in turn: the layer, its directory, the order and its directory. That the timeout had this cause is inferred.

**Cause.** A block cost the copy four waits for the disk, or two if the donor had folded it, and cost the cluster one. So on a slow disk, small blocks could come faster than a copy stored them. A server that lags had long synced its layers side by side, for the same reason.

**Fix.** The copy writes up to 16 layers, syncs them side by side, names them and syncs the directory once. It syncs their orders side by side too. A layer of over 1 MiB ends a batch. The saved progress passes a batch only once all of it is durable.

With the slow syncs the archive then served after 11 s instead of 37 s. Each is one run, and the later had less load.

**Test.** `a_copy_waits_for_its_disk_once_for_many_small_layers_and_orders`, in the store's `long_copies.rs`. Without the fix it counted 45 waits for 45 layers.

**Cost.** After a crash, up to 16 layers may be fetched again instead of one.
