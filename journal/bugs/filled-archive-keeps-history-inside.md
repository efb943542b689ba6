# An archive that was filled from a backup kept its history inside

**Found by** an independent model tester of [the history's new place](emptying-an-archive-loses-history.md).

**How it showed.** It joined a running cluster after `restore --config`, and emptying its data directory then lost the history.

**Cause.** Only `found` moved a restored history out, and such a server is never founded.

**Fix.** `restore --config` moves it. It first refuses a place that has an earlier history.

**Test.** `cli::directories::histories::the_history_of_an_archive_that_was_filled_…`, which fails on the program before the fix.

**Cost.** None.
