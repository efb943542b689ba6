# A leader that got no large packets halted the chain

**Found by** an independent model tester. Rank 2.

**How it showed.** The leader's switch port had too small an MTU. No block was made, though four of five voters were sound, and all five said that they were ready.

**Cause.** Blocks never reached the leader, and its heartbeats and probes were small enough to pass.

**Rule.** [Signs of life fill a packet](../sick-links.md), for every role.

**Tests.** `faults::sick_links`, and the fault `lose-full-packets` of `forkwood chaos`.
