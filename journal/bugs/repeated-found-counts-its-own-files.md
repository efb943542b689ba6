# A repeated `found` refused a share that fits

**Found by** an independent model tester (`repeated-found-counts-its-own-files`). Rank 3.

**How it showed.** A holder's share took over half of its disk, and its first `found` was interrupted. The second said that there was no room.

**Cause.** The room was measured before the first run's extents were deleted.

**Fix.** Seeding measures it after that.

**Test.** `cli::seeding::what_a_cut_seeding_has_left_counts_as_room`.
