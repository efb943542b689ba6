# On the socket, an unwind overtook the reads before it

**Found by** an independent model tester of the clients.

**How it showed.** On a connection without ids, reads that were sent ahead of `UnwindBlocks` gave the later state, or `Fork not found`.

**Cause.** The fix of [socket-read-overtakes-sync](socket-read-overtakes-sync.md) ordered reads behind chain calls, and not before them. `DeleteFork` had the same fault.

**Fix.** On such a connection a chain call or a deletion runs alone. That replaces the earlier rule.

**Test.** `without ids, neither an unwind nor a deletion overtakes the reads before it`, in `nodes.test.mjs`.

**Cost.** A fork's request no longer runs during a sync of the same connection. Its reply had to wait anyway.
