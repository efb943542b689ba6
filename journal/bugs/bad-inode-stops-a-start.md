# One damaged inode kept a server from starting

**Found by** an independent model tester (`bad-inode-stops-a-start`).

**How it showed.** With a wrong checksum in the inode of `superblock-0` on ext4, `serve` and `adopt` exited with "Bad message", though the other slot was sound.

**Cause.** Only `EIO` counted as damage, and ext4 says `EBADMSG` or `EUCLEAN`.

**Fix.** Those are damage too, in reading or opening any file. Such a file cannot even be replaced, so a change of a superblock goes on without a damaged slot that it fails to write. `verify` names that slot until the file system is repaired.

**Test.** `directories::superblocks::a_slot_that_cannot_be_mended_stops_no_change`, and `a_damaged_inode_is_damage_and_a_lack_of_descriptors_is_not` in `disk`. Only the tester's script mounts a damaged file system.
