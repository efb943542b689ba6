# Evicting frozen clients ended healthy readers' forks too

**Found by** an independent model tester of the replica's and the server's fixes.

**How it showed.** 24 readers were frozen beside 32 healthy ones on links of 2 MB/s, and 10 to 13 healthy forks ended.

**Cause.** The fix of [frozen-identities-outlast-timeouts](frozen-identities-outlast-timeouts.md) let a claim's whole wait count once any message had been taken back. After a freeze the whole queue was overdue, and each new head took messages at once, moving or not.

**Fix.** That part is undone, since a lost fork is worse than a wait. A response that has just been made looks the same to the ledger whether or not its client will take it. To have both, it must learn of each response's progress; that was not tried.

**Test.** None of its own. `a_claim_waits_out_one_timeout_…` in `ledger/tests.rs` is expected to fail again.

**Cost.** A large request can again wait 6 s for each round of frozen claims ahead of it, against the 6 s of docs/limits.md.
