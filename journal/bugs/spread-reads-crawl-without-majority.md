# Without a leader, each read of a spread base took 0.9 s

**Found by** an independent model tester of [the fix for a cut-off server's reads](cut-off-server-keeps-reads.md), which caused it.

**How it showed.** With no majority of the voters, a read at a block took 0.9 s where it had taken 1 ms.

**Cause.** That fix refused every read on a server that was cut off from the leader. Without a leader all are, so the client went round them, with pauses, until it gave up the header that lets a server refuse. I had expected those refusals to cost nothing.

**Fix.** The server tries the read first, and sends it on only once it has taken 250 ms.

**Test.** `a_cut_off_server_of_a_spread_base_sends_on_no_read_that_it_can_answer` in the server's `failover.rs`.

**Cost.** In the account of that fix.
