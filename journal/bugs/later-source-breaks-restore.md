# A backup in shares could not be restored beside the surviving archive

**Found by** an independent model tester.

**How it showed.** The archive had stopped after the backup's copy, and before the end of its log. `restore` said "the donor is behind an earlier one", or onto holders that an extent "is not of block 23".

**Cause.** The copy takes its chain from the furthest source, which is the backup, and its leaves from any source. The archive's were of a block that this chain reaches only once its log is applied.

**Fix.** A restore takes only pieces of blocks that the copied chain has passed, as a joining server already did. A holder's share comes only from sources that are not folded past its block.

**Test.** `cli::restoring_from_several::a_backup_in_shares_is_restored_beside_an_archive_that_stopped_within_its_log`, which was expected to fail. It now also reads every block, and restores onto a holder.

**Cost.** None.
