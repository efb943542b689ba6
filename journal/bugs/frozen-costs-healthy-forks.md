# Evicting frozen clients ended healthy readers' forks too

**Found by** an independent model tester of the replica's and the server's fixes.

**How it showed.** 24 readers were frozen beside 32 healthy ones on links of 2 MB/s, and 10 to 13 healthy forks ended.

**Cause.** The fix of [frozen-identities-outlast-timeouts](frozen-identities-outlast-timeouts.md) let a claim's whole wait count once any message had been taken back. After a freeze the whole queue was overdue, and each new head took messages at once, moving or not.

**Fix.** The ledger could not tell a response that moves from one that does not. Now each connection has a pulse (`admission/pulse.rs`), and is pinged twice a second while claims wait.

- A claim's whole wait counts, but only against messages that are stuck: for 6 s their client has sent nothing at all, or has taken no part of any response on that connection.
- A client that has been silent for 2 s steps out of line until it is heard again. That costs it no fork, and its queued requests never get memory to stick in.

**Test.** `crates/server/tests/frozen.rs`, and `a_late_claim_takes_back_only_what_is_stuck` in `ledger/tests.rs`.

**Cost.** The pings. A client that pauses for 2 s while it waits for memory goes to the back of the line.

**Still so.** A client that answers pings and takes nothing shows that only once it has a response. If more such identities wait than the memory has responses for, each memory-full of them costs one timeout.

No order of the line can fix that, since any of those who wait may be the one that reads, and each may keep its response for 6 s. Serving the newest claim first was tried. It passes the expected-fail test, whose reader comes last.
But when 72 idle identities came just after the reader, it waited 17.4 s, where it now waits 5.6 s (one run each). A fix would have to move untaken responses out of memory, to disk, and that was not written.

**Tried.** Undoing the first fix, which brought back a wait of 6 s for each frozen claim. **Rejected.** Taking a response back after a second without progress, which would end the forks of clients that pause for less than the 6 s that they may.

## One timeout for the whole line

The 6 s are there for a client that pauses, and a paused client answers no ping. So once a large claim's timeout has cost others their messages and it still waits, a response counts as stuck when its client has answered three pings,
400 ms or more apart, and taken nothing. No single pause explains that. Each further memory-full of idle clients then costs about 1.5 s (reasoned from the pings' period).

**Test.** `idle_clients_that_have_waited_out_a_timeout_in_line_get_no_second_one` in `frozen.rs`.

**Cost.** In such a line, a generated client whose library answers pings while its program reads nothing for 1.5 s loses that fork.

**Still so.** The wait still grows with the number of such identities, and by the full 6 s if each falls silent just as its response comes. So the expected failure stays, and the manual gives its two timeouts only for a line that stands still.

**Rejected, on paper.** Spooling responses to disk. Readers could then write hundreds of megabytes a second beside a voter's log, and a client that takes a few bytes now and then would defeat it.

## Why no fixed time can hold

Take N identities with equal requests, of which one will read. Nothing tells it from the others until each has been sent the start of its response, and for that its request must run. In any order of the line the reader may come last, so it waits for N requests to run.
Spooling, or dropping a response and making it again, would shorten each step and leave the wait linear in N. So the old promise of 0.1 s and 6 s "at most" cannot hold for any number of identities. What holds is that the line never stands still for longer.
