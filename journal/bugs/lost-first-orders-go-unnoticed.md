# An archive does not miss its oldest witnesses

**Found by** an independent model tester.

**How it showed.** Its oldest orders were deleted. `status` and `verify` said nothing, and a backup only named them.

**Cause.** The blocks before the first order pass for those of a release before 0.4.0.

**It stands.** A history should record the first block that had one. `cli::inventories::an_archives_oldest_witnesses_are_missed` is expected to fail.
