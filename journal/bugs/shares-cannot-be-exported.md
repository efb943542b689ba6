# Shares that were taken during commits cannot be exported

This bug stands.

**Found by** an independent model tester of [the export of shares](shared-backup-cannot-be-exported.md).

**How it shows.** The backup verifies, but `export --data` fails with "its holder has folded past this server". The tester saw that on an idle spread cluster too. Nothing is lost: `restore --data` makes a store of such shares, which can be exported.

**Cause,** from reading. Each share is of whichever final block its writer had reached, and the chain's top is of an earlier one. A store refuses leaves that are folded further than it is. A restore folds its copy up to them, with `SurvivingLeaves::fit_window`. `export` reads the backup in place, and must not change it.

**Fix.** None has been tried. `export` would have to fold a scratch copy of the chain, as a restore does.

**Cost.** None.

**Test.** `cli::backup_shares::shares_of_different_blocks_are_exported` is expected to fail. Its last writer starts only after the window has passed the block of another share.
