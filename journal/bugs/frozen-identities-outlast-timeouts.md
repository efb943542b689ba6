# Several frozen identities held up others' requests for far longer than 6 s

**Found by** an independent model tester of the limits.

**How it showed.** Beside six identities that took no responses, a large request waited 9.8 s and a small one 1.35 s, where limits.md gives 6 and 0.1. With twelve such forks for each identity
it was worse: the large request waited until its fork's lease ran out.

**Cause.** Four, which added up.

- The timeout began when a claim reached the front of the queue. Each frozen claim ahead was granted, stuck, and cost its own 6 s.
- A round took messages back from one identity only.
- A response stays in a connection whose socket is not read, though its fork has ended. The server waited a second for it, then ended the next fork, and closed connections last of all.
- While claims waited, rounds still came only every 0.1 s.

**Fix.** Identities take turns in each queue. Once messages have had to be taken back, a claim's whole wait counts (`admission/ledger/stalls.rs`). One round takes back all that is wanted, from the identities with the most,
where messages under a second old weigh less. What is still stuck after 20 ms closes the connection that it is in, and no other.

**Test.** `a_claim_waits_out_one_timeout_…`, `one_review_takes_back_enough_…` and `a_long_queue_that_moves_by_itself_…` in `ledger/tests.rs`, and the test in `reclaim.rs`. On one server of 1 GiB at a load average of 70,
with 6 or 12 frozen identities of 12 to 150 forks each, the slowest large request took 6.2 to 6.3 s. Small ones took up to 0.7 s while the frozen clients' own requests ran, and about 0.1 s afterwards.

**Cost.** After the timeout a request still waits while each identity ahead of it has one request run. A frozen client's connection is closed sooner.

**Rejected.** Always counting a claim's whole wait. A long queue of clients on slow links, who all take their responses, would then have lost forks.

**Since changed.** Counting a claim's whole wait against any message [ended healthy forks](frozen-costs-healthy-forks.md). It now counts only against those that are stuck.

**Small requests** still waited up to 1.1 s beside 6 or 12 identities with 150 frozen forks each. That was first put down to the machine's load, but the requests' own timings showed it all as a wait for memory.
What was taken back went to the frozen claims ahead, each of which stuck for its 0.1 s. Among small claims, the identity with the fewest messages is now first. The test is `what_is_taken_back_goes_to_a_small_claim_…`.
