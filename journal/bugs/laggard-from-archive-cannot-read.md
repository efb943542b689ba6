# A laggard that copied an archive could not read the tip

**Found by** an independent model tester.

**How it showed.** It had copied the archive's base while holders were being added, and deleted it at the spread. Its reads were `unavailable` for as long as a pin held the floor.

**Cause.** An archive's state is folded past the floor.

**Fix, tests and cost.** Those of [voters-from-archive-lack-layers](voters-from-archive-lack-layers.md).
