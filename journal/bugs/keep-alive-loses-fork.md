# `keepAliveMs` lost a fork that would have lived without it

**Found by** an independent model tester of the clients.

**How it showed.** An idle fork or view with that option was lost to an outage that was shorter than its lease.

**Cause.** A renewal was an ordinary read, and a fork is given up once a call has waited for `resumeMs`.

**Fix.** A renewal is marked as one, and that time does not run while only a renewal waits. Only the server's word, or a refused connection, then ends the fork. A fork has one renewal under way at a time. A view's timer uses the same, and `nudge` is gone. A period that no timer can hold is cut to the longest that one can.

**What else was considered.** A bare acknowledgement cannot lose the fork, but neither does it mend a broken stream, so the lease would run out after one reset.

**Test.** "renewals wait out an outage, and go on after it" in `clients/typescript/test/outages.test.ts`.

**Cost.** During an outage such a fork tries to resume up to four times a second.
