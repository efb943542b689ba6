# A lagging Aztec node dropped good blocks while the up-to-date one was cut off

**Found by** an independent model tester, after the journal had named it as a cost.

**How it showed.** Two sockets had A1 to A5. One was given B3. That was refused until the link of the other had been down for 10 s, and then the cluster went from height 5 to 3.

**Cause.** A hold ran out after 10 s, and a stop released it, so silence counted as consent. Both connectors also acknowledged a block whose hold had failed.

**Fix.** [Holds are in the log](../holds-in-the-log.md), with no timer, and a sync waits for its hold. That file has the other options.

**Cost.** A node that never returns holds up a reorg until its height is final or an operator rewinds.

**Test.** For both connectors, in `late-changes.ts`: `a node that is cut off holds up a reorg until an operator does as the refusal says`, `a node that was cut off takes its hold over when it starts again` and `a node has not synced a block that it could not hold`. For the socket: `a stopped node keeps its hold…`.
