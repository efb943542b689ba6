# A holder with a flipped bit was ready

**Found by** an independent model tester who attacked [the rule](../what-will-last.md), as a suspicion. Its script `flipped-holder-is-ready` lost nothing in its one run, and was withdrawn. The test below shows the bug. Rank 1.

**How it showed.** With two copies, a few bytes of a leaf were overwritten on a stopped holder. It was ready at once, so a rollout would have replaced its twin's disk. Damage in an extent's first stripe does not show this, since every start reads that one.

**Cause.** Only archives read their data at a start.

**Fix.** A holder reads its extents at full speed once it has its first orders. It serves meanwhile, and is ready when any damage is repaired. If a repair fails, it lacks that extent, as before.

**Cost.** A restart is ready later by one reading of the holder's extents, which competes with its answers. That was not measured.

**Test.** `cli::readiness::a_holder_that_was_stopped_is_ready_only_once_it_has_read_and_repaired_its_extents`.
