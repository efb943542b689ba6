# Voters that were filled from a backup lacked the holders' layers

**Found by** an independent model tester.

**How it showed.** The backup came from an archive. Two voters were restored from it and were ready, and the loss of the third's disk then halted the chain for good.

**Cause.** An archive's state is folded past the floor.

**Fix, tests and cost.** Those of [voters-from-archive-lack-layers](voters-from-archive-lack-layers.md).
