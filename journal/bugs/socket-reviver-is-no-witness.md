# A node that was killed while it committed dropped blocks again was no witness of them

**Found by** an independent model tester of the clients.

**How it showed.** At the next reorg all nodes waited, though all were up to date.

**Cause.** Those commits were noted nowhere, so the tip was nobody's.

**Fix.** There are no such commits any more: see [aztec-restart-revives-orphans](aztec-restart-revives-orphans.md).

**Test.** `a node that lags commits no dropped block after a return to a part of its branch`, in `lagging-nodes.ts`.

**Cost.** See there.
