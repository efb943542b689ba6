# An archive that was ended could not read the tip

**Found by** an independent model tester.

**How it showed.** It deleted its base, and its reads were `unavailable` for as long as a pin held the floor.

**Cause.** An archive's state is folded past the floor.

**Fix, tests and cost.** Those of [voters-from-archive-lack-layers](voters-from-archive-lack-layers.md).
