# An archive that lacks one of its spans calls those blocks pruned, verifies, and is restored in silence

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.

**Rank** 1 (false success). **Takes** one fault: one of two span directories is absent, as after a cut copy, an fsck, or the manual's "move the numbered directories".

**Promises** AR1, AR2, OP11; CHANGELOG: "`backup` and `restore` ... now fail, or name what they leave out".

**What came** (4 of 4 reads, with either span). Block 5 is `block_pruned`, while `backup` rightly says that the cluster has blocks 0 to 12. `verify` calls the directory sound. Without the earlier span, `restore --from VOTER ARCHIVE` says "verified", with no word of them. The control's damaged span gives `unavailable` and two refusals.

**Cause** (read). The log keeps the range as hidden (`Histories::after`). But `remember_histories` skips the archive's own id, and `recorded::read` gives nothing for a server's data, though its stamp has `registry.histories`. 0be91c2b covers only a span that fails to open.

**Rule.** Reads, `verify` and `restore` go by what the log lists, as removals and backups do.

**Sibling** (read). A survivor that last ran without its volume is restored in the same silence.
