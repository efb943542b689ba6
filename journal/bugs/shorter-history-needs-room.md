# On a nearly full disk, `admin history` filled the disk for good

**Found by** a model, trying the documented cure on real disks after the fixes for full disks.

**How it showed.** Three disks of 200 MiB refused the 106th block. After `admin history 2` they had no byte free, and stayed so.

**Cause.** All the layers that became due went into one fold, and none is deleted until the base has grown by the leaves of all. With that fixed, the refused commit's server still ran full:
its staged block had a prepared copy of the window's key index, which kept every deleted layer mapped for as long as the draft or its proposal lived.

**Fix.** A fold takes no more layers than would fill half of the free disk, and at least one. Removing layers drops the prepared indexes, which it makes useless anyway. The same case frees 139 MiB.

**Test.** `store::faults::failing_disk::a_shorter_history_frees_a_disk_that_has_no_room_to_fold_all_of_it_at_once`, and `prepared_keys_keep_no_layer_that_is_removed`.

**Cost.** A tight disk folds in smaller batches, which writes more.
