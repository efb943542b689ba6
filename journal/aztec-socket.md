# How Aztec's own node and VM run on Forkwood

**Problem.** The TypeScript adapter cannot serve Aztec's C++ VM, which wants a handle to a state in its own process. Aztec 6 instead reaches its state over a
socket. A throwaway bridge in JavaScript had shown that this works, and that one passing error makes Aztec blame a valid transaction.

**Not on the executor's view.** That was the plan, but the view has values and no indices, roots or witnesses, which are nearly all that the VM asks for. The bridge uses the
replayable fork directly, with a small memory of its own for each fork. On the recorded 12 transactions, one of them a long set-up:

| What is remembered or held back | Round trips |
|---|---|
| Nothing: one for each request | about 47 a transfer |
| Roots ride on each request that needs a server; a low leaf brings its leaf; checkpoints and appends go with the next request | 146, or 12.2 each |
| Also the index of each key that was found, which no write but a revert changes | 122, or 10.2 each |

A change that is held back is sent only with the next request, so the fork needs no pipelining, and one task a fork keeps its order.

**Each node's own chain** is a list of headers in memory, and only its tip is saved. Saving the list would make a start quicker, but it would be one more file format. The start reads 64 headers
at a time; it was not timed on a long chain. Blocks are matched by hash and by their parent's roots, and not by number, since a rewind and a new commit can give the same block twice.

**A stale node at a fork point** used to rewind the cluster back to the old branch. Now a block that the cluster has dropped is taken as it is, with no rewind, and the node
unwinds when its source catches up. The price is that a chain which really returns to a replaced branch needs an operator.

**Block 0** must stay readable. A second embedded store holds just that block, and is made only when the first read finds it pruned.

| `time.mjs`, five rounds in two runs, at a load of 75 to 120 on 32 cores | ms a transaction, with the VM's own time | ms to sync 8,000 padded transactions |
|---|---|---|
| `aztec-wsdb` | 27 to 37, median 31.5 | 9,641 to 10,804, median 9,844 |
| Embedded | 9 to 21, median 18.5 | 536 to 1,454, median 805 |
| Three voters on loopback | 20 to 30, median 28.7 | 899 to 1,747, median 1,179 |
| The same, with a timer of 1 ms on each request | 34 to 49, median 40.7 | 747 to 2,135, median 1,173 |

Embedded, a sync is 12 times faster, against a target of 10. Transfers are 1.7 times faster, which misses the target of 2; the VM's time is in both and was not split out.
On a cluster they are level with Aztec's server, within the noise.

**What the tests do not show.** The planted bug is a stale reply put in between the bridge and the comparison, so it shows that the comparison sees one, and no more.
