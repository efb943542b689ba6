# A holder that resumed from a pause folded past other servers' pins

**Found by** an independent model tester of old disks and pauses.

**How it showed.** With a lease of 4 s, three holders were paused in turn for 2.5 s each. A fork on a server that was never paused lost its pinned base.

**Cause.** On resuming, every report was older than half a lease. If the fold ran before the next reports were read, all peers counted as silent.

**Fix.** The table of peers notes each time that its server runs. A gap of more than two periods of the reports is added to the silence that each peer is allowed, until that peer is heard again.

**Considered.** Moving the reports' times forward would also make old reports count as recent when a holder decides to give up a part. Starting the silence afresh after each gap would let a busy holder, with many short gaps, wait for a dead peer until the pin deadline.

**Test.** `spread/peer_table.rs`: `a_holders_own_pause_is_no_silence_of_its_peers`.

**Cost.** A dead peer holds back a paused holder for as much longer as the pause lasted.
