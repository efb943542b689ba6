# An old copy of a history was believed at the first start after an upgrade

**Found by** an independent model tester (`history-cut-before-upgrade-is-believed`).

**How it showed.** An archive of 0.5.0 was stopped for the upgrade, and its history put back from an earlier copy. `verify` called it sound, and blocks 7 to 17 were `block_pruned`.

**Cause.** The log's account doubts the blocks that a store has folded since it last spoke, and that its history lacks. An account of an earlier release has no last fold, so the present one was taken, and nothing was doubted.

**Fix.** Such an account counts from its first block. Release 0.5.0 logged each gap when it came about, so its true gaps are still believed. An archive of 0.2.0 or 0.3.0 has no account, and counts from the first block that it shows. Entries that f2ffe7c2 logged are a variant of their own, and replay as they did.

**Cost.** A true gap that came about under 0.4.0 or earlier is `unavailable` until `adopt --gaps`.

**What cannot be told.** A history of 0.2.0 or 0.3.0 that has lost its first span before the upgrade, since nothing has recorded where it began.

**Test.** `histories::a_gap_that_an_earlier_release_has_not_logged_is_doubted`.
