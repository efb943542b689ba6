# The changelog's command gave a history the wrong name

**Found by** an independent model tester of [the history's new place](emptying-an-archive-loses-history.md).

**How it showed.** On an archive of 0.2.0 it made a directory that was literally called `history-of-*`.

**Cause.** The command takes the name from a file that 0.2.0 did not write.

**Fix.** The step now comes after one start under this release. It has no test.

**Cost.** One more start before the move.
