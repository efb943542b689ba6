# A passing stat error makes a running holder drop sound extents until a restart

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank 2.** An ordinary fault on all copies at once (4 s of EIO from stat, as on shared storage). Breaks SP15 and the journal's rule that a refused call costs no extent. SV2 allows a restart, which should cure it (not tried).

**What came.** All holders say "ready, but its extent is unusable", and folded leaves stay unreadable after the fault. Seen in one soak (s8.out); c.out and d.out have the script's run and its control.

**Cause (read).** `admitting.rs::give_up_on_the_missing` uses `Files::has` (`exists()`), and gives up with `Code::Corrupt`. `reopen_the_refused` retries only `Code::Storage`. open-bugs.md has `Files::has` as a lead, without this effect.

**Rule.** Only ENOENT means absent. **Siblings:** `abandon_fetch`, `relocate`, `find_entry`.
