# A restored archive whose volume is late at its first start is believed to have no old blocks

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank** 1. **Takes** one ordinary fault: after `restore` and `found`, the archive's first `serve` meets an empty mount point.

**Promises** OP34, AR2, OP9; recovery.md: "An empty mount point in place of the whole directory ... An archive's old blocks are `unavailable` meanwhile."

**What came** (2 of 2). Block 5 is `block_pruned`. `backup` says "verified" without blocks 0 to 16. `admin remove` lets the only archive go without `--drop-history`. The control, in which it has started once with its volume, gets `unavailable` and two refusals.

**Cause** (read). `ExpectArchive` (position.rs) logs no history, and "may have every block" holds only while `histories_of(id)` is `None`. The first `Archived`, of the new empty history, ends that. 0be91c2b mends this for upgraded archives, and excludes those in `named_archives`.

**Rule.** No declaration of one history may end the doubt about another. `Histories::untold()` alone would never end here, since a restored history has a random id: mark a history that `restore` or `found` made, and let only such a one end it.

**Siblings** (read). A voter with a history from 0.3.0 never enlists, so gets no `untold`.
