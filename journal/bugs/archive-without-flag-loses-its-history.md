# An emptied archive ignored its history if its config did not name it one

**Found by** an independent model tester of [the history's new place](emptying-an-archive-loses-history.md).

**How it showed.** Its old blocks were `block_pruned`, the log forgot them, and it could be removed.

**Cause.** A server is an archive for as long as it has a history, but only the config made it look beside its directory.

**Fix.** Every fork server links a history that has its name. So an archive is ended by deleting that, and one test's set-up now does.

**Test.** `cli::directories::histories::an_archive_finds_its_history_again_whatever_its_config_says`, which fails on the program before the fix.

**Cost.** None.
