# A holder that copied the state from an archive could not read, or exited

This is also the account of [holder-exits-for-donors-cut](holder-exits-for-donors-cut.md).

**Found by** an independent model tester of the spread base.

**How it showed.** A holder that had fallen behind the logs picked the archive as its donor, since that has no clients. If a pin held the other holders back, it then had no layers to go with their replies, and failed reads while it said that it was ready.
If the archive had been restored from a backup with another cut, the holder took that for a mistake in its own settings, and exited at every start.

**Cause.** The copy assumed that every donor is a server of the same spread base.

**Fix.** The donor says what it is. A server with `[spread]` turns from an archive to the next donor. Another cut stops it only if the donor is a voter; a follower's is one more failed try.

**Test.** The store's `faults`, `spread::moves`: `a_holder_turns_from_an_archive_to_another_donor`. The rule about a follower's cut has no test of its own.

**Cost.** The copy starts one try, 200 ms, later, and comes from a server that has clients. If an archive had the only sound state, a holder would wait.
