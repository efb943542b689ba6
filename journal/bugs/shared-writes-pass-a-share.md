# A test of shared work failed in 4 runs of 100

**Found by** running the suite on a busy machine: `limits::what_a_client_s_forks_share_counts_once` lost a fork with "this client would pass its share".

**Wrong guess, but a true bug.** A write that ends while the server counts its clients' memory is in the count and is also added as an estimate. Until the next count the client seems to hold it twice, and a claim that was reviewed just then was refused for good. Such a claim now
waits for the next count (`Ledger::review`), and `a_write_that_is_both_noted_and_counted_gets_no_claim_refused` shows that. The test still failed in 3 runs of 150.

**Cause.** The ledger at a failure had 4.7 MB of seats, 17.6 MB of changes, counted once, and a claim of 15.2 MB, against a share of 36.4 MB. The test's "about 50 MiB" was 35. It passed only while its 40 forks wrote before idle cores had hashed the shared leaves.

**Fix.** The test's server has the memory that gives the share which it names. Counting each fork's copy would take 700 MB, so it is as strict.

**Still so.** A write claims room as if no other fork had made it, since that is not known before it runs.

**Cost.** A claim that must be refused may wait one more count, 10 ms.
