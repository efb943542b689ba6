# An archive's second restore failed with the wrong advice

**Found by** an independent model tester of [the history's new place](emptying-an-archive-loses-history.md).

**How it showed.** `found` said "Directory not empty", and advised another `data_dir`.

**Cause.** The first restore's history was in the way, and every error got one cure.

**Fix.** `restore --config` and `found` name the earlier history, and say to move it aside.

**Test.** The end of `cli::directories::histories::the_history_of_an_archive_that_was_filled_…`.

**Cost.** None.
