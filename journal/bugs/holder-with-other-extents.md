# A holder with extents of another size counted as a copy

**Found by** an independent model tester, with the script `holder-with-other-extents`, before any release had holders.

**How it showed.** A restored cluster keeps the old size of extents. On a new holder `restore` was refused, and the `found` after it seeded the size that `init` had been told. Its smaller extents passed for the cluster's of the same names, so `admin remove` deleted the only true copies, and reads were `corrupt`. With larger ones, it never got a copy and no layer went.

**Cause.** A holder took the size from the leader only if it had no files yet.

**Fix.** At its first orders it compares the two, and stops if they differ. Until then it reports no extent. It deletes nothing, since it may be the voters that were restored wrongly.

**Test.** `restoring_holders::a_holder_that_is_founded_with_another_size_of_extents_counts_for_no_copy`.
