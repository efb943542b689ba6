# A new history wrote over the superblock of another store's base

**Found by** an independent model tester. It came with [the superblock](../superblock.md), and no release has it.

**How it showed.** A new archive's `archive` led to another store's `base/` by mistake. The archive began its history there, and the other store no longer knew its volume.

**Cause.** A superblock names its place, but only `base/` and `layers/` were held to that.

**Rule.** Reading a superblock of another place than the one that is asked for is a refusal, in `Superblock::of`. So a volume cannot pass for a data directory either.

**Test.** `directories::superblocks::nor_does_another_stores_base_pass_for_a_new_history`.
