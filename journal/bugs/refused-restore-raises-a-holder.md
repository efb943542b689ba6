# A refused `restore` raised a kept holder's version for good

**Found by** an independent model tester (`refused-restore-raises-a-holder`). Rank 3.

**How it showed.** A holder with extents to keep was given another cluster's backup, of a later version. That was refused, and so was the right restore afterwards.

**Cause.** The target was raised before the sources were looked at, and the tidying keeps the superblock beside kept extents.

**Fix.** It is raised only once the extents are known to be of the sources' cluster. A restore that fails later still leaves it raised, but then to its own cluster's version.

**Test.** `cli::restores_while_rolling::a_refused_restore_raises_no_kept_holder`, which `.ci/roll` runs.
