# A passing stat error makes a running holder drop sound extents until a restart

**Found by** an independent model tester, on c0a5318a.

**Rank 2.** An ordinary fault on all copies at once (4 s of EIO from stat, as on shared storage). Breaks SP15 and the journal's rule that a refused call costs no extent. SV2 allows a restart, which should cure it (not tried).

**What came.** All holders say "ready, but its extent is unusable", and folded leaves stay unreadable after the fault. Seen in one soak (s8.out); c.out and d.out have the script's run and its control.

**Cause.** `admitting.rs::give_up_on_the_missing` uses `Files::has` (`exists()`), and gives up with `Code::Corrupt`. `reopen_the_refused` retries only `Code::Storage`.

**Rule.** Only "no such file" means absent. `Files::has` returns the error, and an extent that cannot be looked at keeps its standing. `abandon_fetch`, `relocate` and `find_entry` had the same fault, and so had a voter's look for `intact` before it deletes a log. [A lint](../superblock.md) now denies the calls that swallow errors.

**Test.** `extents::passing_faults::an_extent_whose_directory_cannot_be_looked_at_is_not_taken_for_missing`.
