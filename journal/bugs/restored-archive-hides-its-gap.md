# An archive was restored with a gap that its sources knew of

**Found by** an independent model tester (`restored-archive-hides-its-gap`). Rank 1.

**How it showed.** An archive was restored from last night's backup and a voter. The command succeeded and named nothing, and the new cluster called blocks 9 to 25 pruned. The voter's log listed them for the old archive.

**Cause.** What a log listed for other archives was named only if no source had a history, and never failed a restore. An old copy of an archive's own directory hid the gap in the same way.

**Fix.** A copy is measured against [all that any source knows of](../what-a-success-leaves-out.md).

**Test.** `cli::left_out::a_restore_has_the_blocks_that_a_voters_log_lists_for_an_archive`.
