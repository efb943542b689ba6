# A leader that could open no connection was never replaced

**Found by** an independent model tester.

**How it showed.** A voter whose open connections worked, and whose new ones failed, became the leader. No fork of the tip opened for as long as that lasted, while `status` showed three ready servers.

**Cause.** Heartbeats went over a connection that was open, and entries over one that is dialled at first use. So the leader stayed in office, and its first entry, for which every read of the tip waits, was never committed. Readiness went by the heartbeats too.

**Fix.**

- If every try to send entries to a majority has failed for 2 s, and [the others can go on](../whether-voters-can-go-on.md), the leader stops its heartbeats until one arrives. They elect another.
- A voter that starts meanwhile must first have the longest log, which is that leader's. It copies the tail itself, as it does from a voter whose disk is full.
- A server is in touch with a leader only once that leader has committed an entry of its own.

**Not chosen.** A hand-over cannot work: the successor lacks the last entry, so the old leader wins again. A deadline for commits would depose the leader of a slow link, and each successor in turn. To send entries beside the heartbeats would keep a leader that reaches no restarted server.

**Cost.** Such a voter can be elected again, and each time costs a few seconds. A path that drops only large packets is noticed when the connection's keep-alive fails, after 25 s; that was not run.

**Test.** `a_leader_that_cannot_send_its_entries_is_replaced` and `nobody_is_ready_under_such_a_leader_…` in `crates/replica/tests/cluster/quorum.rs`.

**What the first fix missed, `hand-over-loops-with-stand-aside`.** An independent model tester left `admin hand-over` to such a voter running. Each new leader approved it again, and no block was made for up to 53 s. A voter that has stood aside is now unfit for a hand-over for 20 s, so the command is refused. The first test checks that too.

**Where its vote is needed, `removal-hands-over-to-mute-voter`.** With one of three voters dead, or in the middle of removing the leader of three, such a leader stayed, as the same tester showed. To stand aside did not help, since it votes for no shorter log. Voters that are caught up now fetch its entries, and give Raft the very requests that it fails to send. It logs nothing new meanwhile, and counts its own vote when it asks whether the others can go on. That also covers a leader whose open connections have failed too. The cost is a few seconds without blocks. A voter that is behind all of that leader's log still cannot replace it. The tests are `…_though_that_takes_its_own_vote`, which had been expected to fail, and `so_is_one_that_has_the_longer_log_and_no_connection_left`.

That fix first [deposed sound leaders](healed-cut-deposes-leader-later.md).
