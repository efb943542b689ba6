# A commit of a proposal that had just ended was `unavailable`, for a reason that was seconds old

**Found by** `archives::an_empty_archive_that_starts_alone_gets_the_history_later`, which failed in 2 of 25 runs on contended cores. An independent model tester traced it, and wrote the script `commit-gives-an-old-refusal`.

**How it showed.** "Server 3 has proposal …, and this server cannot copy it", 4.5 s after server 3 had dropped it. A repeat gave `fork_not_found`.

**Cause.** A client asks the proposal's home and the other servers by turns. The home had lost its copy and said `unavailable`. If the others' `fork_not_found` came after `retry_ms`, the client returned the home's older answer. TypeScript had the same rule.

**Fix.** However late it is, a call ends with the home's `unavailable` only if that is its newest answer. So a late call may take one more request.

**Not chosen.** To answer `stale_base` on a server that has no copy, since such a commit can never win. That would be a verdict which the log does not have, or else a new kind of entry. A client that may choose its server reaches the last keeper anyway, which logs the refusal.

**Tests.** `ending_copies::a_late_commit_does_not_end_with_a_refusal_from_before_…` in the server's tests, and `a late call does not end with what its home said…` in TypeScript's `proposal-homes`.
