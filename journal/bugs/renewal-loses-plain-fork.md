# A renewal lost a Rust or Python fork that would have lived without it

**Found by** an independent model tester of the clients' fixes.

**How it showed.** In a pause of 25 s, an idle fork lived, and one whose `keep_alive` fell into the pause was lost. So were the forks of an idle `forkwood run`, which renews by itself.

**Cause.** `keep_alive` was an ordinary read, after which the fork is given up within `resume_ms`. [The same fix](keep-alive-loses-fork.md) had first reached only TypeScript.

**Fix.** While only renewals wait, a resume that reaches no server fails them as `unavailable`. The fork tries again at its next use. Replayable forks and views renew in the same way.

**Test.** `a_renewal_that_meets_an_outage_fails_alone` in `crates/server/tests/server/resume.rs`.

**Cost.** A call that is made behind such a renewal may wait for up to twice `resume_ms`.
