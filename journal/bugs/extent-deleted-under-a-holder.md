# An extent that was deleted under a running holder still counted

**Found by** an independent model tester.

**How it showed.** The holder stayed ready and folded nothing more, and `status` showed no short extent. With two such holders the floor stood still until they were restarted.

**Cause.** Its open files still read, so no damage was noted, but no fold could save the manifest.

**Fix.** Before each fold the holder gives up any extent whose directory is missing, and so fetches it again.

**Test.** `cli::failing_holders::an_extent_that_is_deleted_…`.
