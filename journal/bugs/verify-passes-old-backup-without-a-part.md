# `verify` passes a backup of 0.1.0 that has lost a part (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** `verify` exits 0, and says that it holds 7 of 8 parts. `restore` fails.

**Cause.** Format 1 does not record which parts a directory should have, and its followers have no marker, so such a backup looks like a holder. A holder's parts are in its config, which `verify` is not given.

**Fix.** None. A backup of 0.1.0 has no `chain-index/`, but that follows from the chain and may be deleted, so taking its absence for a backup could call a sound holder corrupt.

**Test.** `old_data::a_backup_of_format_1_that_has_lost_a_part_does_not_verify` and `backup::a_holder_that_has_lost_a_part_does_not_verify`, both expected to fail.

**Cost.** None.
