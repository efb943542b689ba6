# An Aztec node's rewind or commit landed after its source had moved on

**Found by** an independent model tester of the clients, as a lead from reading.

**How it showed.** Both connectors gave up on a change after `outcome_unknown`, and it was still on its way. A rewind then dropped blocks that the chain had returned to, and a commit landed once a reorg had come back to its base. An adapter whose unwind had landed unheard stayed on the dropped blocks. Each left the nodes waiting for an operator.

**Cause.** Nothing barred the attempt, and the adapter moved its head only after a verdict.

**First fix.** A node asks for the attempt's outcome before its next sync, which bars it. The adapter's head moves with an unwind that ends `outcome_unknown`. `ExecutorView::attempt_in_doubt` gives the socket the id.

**Test.** `late-changes.ts`, for both connectors. A proxy holds the request back. The first fix missed the adapter's `fork.commit()`, which has its test in `reorgs.test.ts`.

**Cost.** A socket saves its file once more before a rewind.

**What stood in 0.3.0.** A node that is stopped cannot bar what it had not saved: on the socket a commit in flight, and on the adapter any change. If that lands late, the nodes may wait for the operator's step that their error names.
The adapter has nowhere to save an id. The socket could save its fork's, but a fork that moves to another server takes a new one.

**Tried.** The socket sealed its fork, saved an id of its own, and committed the proposal under that id. The open case then passed on the socket, as did its tests of nodes, reorgs and faults.
We did not keep it. By reading, it would cost every block a round trip and a sync, and change how plain faults end. An unpublished proposal cannot move as a fork does, so a server that falls silent after the seal can leave it in doubt for longer than
the socket retries. A node that loses a race would also hold its proposal for a lease. None of that was tested, and the adapter would still have the bug.

**Considered.** Repeating the change until it has a verdict. That drops or commits blocks on a word that the source has taken back.

**Fix.** The cause was that a change named only the tip, and a tip can come back. Each now names [the chain's version](../aztec-held-heads.md), which a node raises at its start, so nothing needs to be saved. The first fix is deleted.

**Its tests.** The four cases of a stopped node in `late-changes.ts`. The three about a commit failed on the socket of 0.3.0, which had saved its rewinds. All four failed on an adapter that neither raises the version nor names it in a commit.
