# A script published behind a refused change

**Found by** an independent model tester.

**How it showed.** A `revert` was refused, and another identity fetched a witness with the write that was to be undone.

**Cause.** Only `seal` and `commit` waited for the fork's changes.

**Fix.** So does `publish`, unless `--keep-going` is given. A refused seal is no change, and bars nothing.

**Test.** `cli::scripts::nothing_is_published_behind_a_refused_change`.

**Cost.** A script's publish no longer shares the round trip of its writes.
