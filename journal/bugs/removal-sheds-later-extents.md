# A removal shed the only copies of a later state

**Found by** an independent model tester. Rank 1.

**How it showed.** After a restore from a survivor that lagged, the kept holders had every leaf, at a block that the new chain lacked. Each could be removed at once, though a later survivor could still have used them.

**Cause.** Such extents are not in the map, so the holders passed for empty.

**Fix.** A holder that has reported one does not retire while no copy of that extent can be read. `--drop-copies` gives it up.

**Sibling.** [A holder that the leader had never heard](removal-sheds-stopped-holders-later-extents.md) still passed for empty.

**Cost.** None.

**Test.** The end of `cli::lost_voters::a_holder_that_was_paused_while_its_blocks_were_lost_no_longer_counts_as_a_copy`.
