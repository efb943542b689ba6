# A cut-off server of a spread base failed every read of its clients

**Found by** an independent model tester of the clients.

**How it showed.** One follower of six was cut off from its peers, and its clients still reached it. Each of their reads at a block waited 5 s and was `unavailable`, and so was every repeat, while five servers would have answered.

**Cause.** A server that has a block answers reads at it however far it lags, which is right for a whole base. On a spread base it has only part of the block. The failure was one op's answer in a call that had succeeded, so the clients tried no other server.

**Fix.** On a spread base a read that has taken 250 ms is sent on if some read there has run out of holders, or the disk hangs, once the server has been cut off for as long as the caller allows. A caller with nowhere else to go is still served.

**Considered.** To fail the whole call for any `unavailable` answer would also cover a server that reaches the leader but no holder. But a read of a part whose holders are all dead would then try six servers for 5 s each, where it is promised to fail alone after 5 s.

**Test.** `reads_leave_a_server_that_is_cut_off_from_the_holders` in the server's `failover.rs`.

**Cost.** A read that goes to such a server first takes 250 ms longer, or about twice that while its holders are silent and not yet known to be down.

**A first fix** sent every read on, and [slowed a cluster without a leader](spread-reads-crawl-without-majority.md).
**A second** sent on every read that took 250 ms, also a large one that needed no holder, and the protocol's page was reworded to match. An audit of the pages found that.
`a_cut_off_server_of_a_spread_base_sends_on_no_read_that_it_can_answer` now has such a read.
