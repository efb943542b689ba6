# A read on the socket overtook the sync before it

**Found by** an independent model tester of the clients.

**How it showed.** On one connection without request ids, a committed read that was sent right behind a `SyncBlock` gave the state before the block, though its reply came second. Aztec's server gives the new state.

**Cause.** Committed reads had a place in no queue, so that they need not wait for a sync.

**Fix.** On such a connection, a read joins the chain's queue while one of that connection's calls is there. Its reply had to wait for that call anyway. With ids, replies come in any order and the read still does not wait; no build of Aztec's server with ids was at hand to compare with.

**Test.** `without ids, a read sees the sync or unwind that was sent before it`, in `nodes.test.mjs`.

**Cost.** None.
