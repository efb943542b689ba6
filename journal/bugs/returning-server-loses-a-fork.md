# A break of under 5 s lost a plain fork whose commit was waiting

**Found by** an independent model tester, whose [checker](../promises-of-0.6.0.md) cut a voter off one way for 3.8 s. On real processes it then came three times in three, and never with a break of 1.5 s. No block was lost, and the commit had its true verdict.

**Cause.** While a plain fork's commit waits, its client asks the server for the tip with no limit on the lag. It took a refusal to mean that the server had waited its 5 s, and gave the fork up. But a server that [returns](../returning.md) after over 3 s refused at once, for as long as it caught up.

**Fix.** A `Tip` without `forkwood-max-lag-ms` waits for a returning server too, as the protocol's page says. That covers Rust, Python and TypeScript with no change to them. Forks and reads are still refused at once, and so is a `Tip` that has other servers to try.

**Test.** `a_plain_forks_commit_waits_for_a_server_that_catches_up` in `faults/returning.rs`.

**What stands,** by reading. The catching up counts towards those 5 s, so a break of just under 5 s can still cost such a fork. And a client whose `resume_ms` is under 5 s sends the header, so it bears only 3 s for sure.
