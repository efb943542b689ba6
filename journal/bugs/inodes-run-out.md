# Disks that ran out of inodes took a block that they could not apply

**Found by** an independent model tester of the core.

**How it showed.** Three voters each had a file system of 300 MiB and 200 inodes. Commit 141 was `outcome_unknown`, and then there was no tip. `admin history` would have freed 130 files, but stayed in the log behind that block.

**Cause.** A voter measured its room in bytes alone, and each layer is a file.

**Fix.** A volume with fewer than 64 free inodes counts as nearly full, so the leader refuses blocks while the rest still works.

**Test.** `a_volume_with_few_inodes_left_…` in `crates/replica/src/reserve.rs`.

**Cost.** One more `statvfs` for each volume, ten times a second. Inodes are not reserved, so another program can still take the last ones.

**What was rejected.** Reporting no free bytes for such a volume is shorter, but a copy of the state would then take the disk for too small, and delete the old store first.
