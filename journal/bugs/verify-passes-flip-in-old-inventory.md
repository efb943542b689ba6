# `verify` passed a flipped bit in the inventory of a backup of 0.5.0

**Found by** an independent model tester (`verify-passes-flip-in-old-inventory`). Rank 1.

**How it showed.** The inventory's witnesses began at block 9 in place of 1, and the backup was called sound.

**Cause.** That release wrote no checksum, and `verify` asked only whether the backup had all that the file listed.

**Fix.** A backup's chain cannot change, so it must have just what its inventory lists. `verify` also names each small file that has no checksum as not checked. That covers one of this release that was cut short and so looks old.

**Test.** `cli::left_out::an_inventory_without_a_checksum_is_compared_both_ways_and_named`.
