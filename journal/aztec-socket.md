# How Aztec's own node and VM run on Forkwood

**Problem.** The TypeScript adapter cannot serve Aztec's C++ VM, which wants a handle to a state in its own process. Aztec 6 instead reaches its state over a
socket. A throwaway bridge in JavaScript had shown that this works, and that one passing error makes Aztec blame a valid transaction.

**On the executor's view.** The first view had values and no indices, roots or witnesses, which are nearly all that the VM asks for, so the bridge began with a memory of its own.
That has moved into the view, as `submit` and `tree_state`, and the bridge only translates. An embedded fork needs no memory, since a call costs less than a look-up in one would save
(reasoned). On the recorded 12 transactions, one of them a long set-up:

| What is remembered or held back | Round trips |
|---|---|
| Nothing: one for each request | about 47 a transfer |
| Roots ride on each request that needs a server; a low leaf brings its leaf; checkpoints and appends go with the next request | 146, or 12.2 each |
| Also the index of each key that was found, which no write but a revert changes | 122, or 10.2 each |

Counted at the server, on the view, it is 123. A change that is held back is sent only with the next request, so the fork needs no pipelining, and one task a fork keeps its order.

**Each node's own chain** is a list of headers in memory, and only its tip is saved. Saving the list would make a start quicker, but it would be one more file format. The start reads 64 headers
at a time; it was not timed on a long chain. Blocks are matched by hash and by their parent's roots, and not by number, since a rewind and a new commit can give the same block twice.

**A stale node at a fork point** used to rewind the cluster back to the old branch. Now a block that the cluster has dropped is taken as it is, with no rewind, and the node
unwinds when its source catches up. The price was that a chain which really returned to a replaced branch needed an operator, and the rule
missed orphans that the cluster never held: [the present one](bugs/socket-lagging-node-drops-chain.md) replaces it.

**Block 0** must stay readable. A second embedded store holds just that block, and is made only when the first read finds it pruned.

| `time.mjs`, five rounds in two runs, at a load of 75 to 120 on 32 cores | ms a transaction, with the VM's own time | ms to sync 8,000 padded transactions |
|---|---|---|
| `aztec-wsdb` | 27 to 37, median 31.5 | 9,641 to 10,804, median 9,844 |
| Embedded | 9 to 21, median 18.5 | 536 to 1,454, median 805 |
| Three voters on loopback | 20 to 30, median 28.7 | 899 to 1,747, median 1,179 |
| The same, with a timer of 1 ms on each request | 34 to 49, median 40.7 | 747 to 2,135, median 1,173 |

Embedded, a sync was 12 times faster, against a target of 10. Transfers were 1.7 times faster, against a target of 2.

## The time went to waking cores

**Wrong guess: that the rest was the VM's own time and hashing.** Confined to one core, with the VM and the driver, a transaction took 11 ms, and on eight it took 26. A transaction is 52
requests, each sent when the last is answered. For each, a sleeping worker had to be woken, and it then woke another that found nothing to do.

| ms a transaction, median and range of 7 rounds in turn, 8 cores of a busy machine | Embedded | Three voters on loopback |
|---|---|---|
| `aztec-wsdb` | 41.2 (36.9 to 46.1) | |
| A worker for each core | 24.6 (17.4 to 31.2) | 33.0 (24.4 to 37.7) |
| One worker | 18.1 (14.6 to 22.9) | 26.4 (21.5 to 32.6) |
| One worker, which polls for 1 ms after each message | 14.0 (13.0 to 18.3) | 21.7 (20.4 to 27.3) |

A sync of 8,000 transactions took 1,097 ms with one worker and 1,040 with eight, since the store has its own threads for large requests. The price is that several VMs share one core for
their small requests, and that this core is busy while any VM is. A thread for each connection would lift the first limit, but on a cluster each request would cross threads twice more (reasoned).

## The tests

The first planted bug was a stale reply put in between the bridge and the comparison, which showed only that the comparison sees one. `planted/run` now builds two bugs into the sources. The recorded
transfers missed the root that survives a revert, and the random requests catch it.
The decoder is fuzzed with damaged frames, and the running bridge with each part of each kind of request replaced by 16 extreme values. Neither found a fault.
