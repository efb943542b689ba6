# A builder whose block lost still halted every adapter

**Found by** an independent model tester.

**How it showed.** All nodes waited for an operator if the builder was only a committer, had restarted, had lost the reply, or was built upon.

**Cause.** Only that builder's memory knew that no source had given the block.

**Fix,** only of the lost reply. A fork's commit ends its metadata with a random id of its builder's run, by which the builder knows it. Copies of a block are compared by the first 32 bytes of their metadata.

**Tried, and taken back.** The id was that of the builder's hold, and any admin could drop such commits while their builders ran and did not hold them. That cured all four cases, and dropped true blocks in [one](restarted-builder-frees-won-blocks.md) [way](stale-status-drops-builders-blocks.md) and another.
A block that won has the same mark as one that lost. A sound fix needs the builder's word in the log that its source gave a rival. Nobody has that word after a restart.

**Test.** `a builder whose block loses drops it, though it…`, of which two are expected to fail, as is `a committer's block that loses halts no node`.
