# An archive does not miss its oldest witnesses

**Found by** an independent model tester.

**How it showed.** Its oldest orders were deleted. `status` and `verify` said nothing, and a backup only named them.

**Cause.** The blocks before the first order pass for those of a release before 0.4.0.

**Fix.** A history names the oldest block that has had its order there, in an empty file. `status` expects every order from there on, and `verify` fails if the first have gone.

**Not done.** `verify` still passes a server with a hole further on, since a restore with `--allow-missing-witnesses` rightly leaves one. `status` names it. Orders that went before the first start of 0.5.0 stay unnoticed.

**Cost.** One listing of `archive/` a second.

**Test.** `cli::inventories::an_archives_oldest_witnesses_are_missed`.
