# A new server did not trust the second authority

**Found by** an independent model tester, as a lead, and then shown by a test.

**How it showed.** While every server's `ca.pem` had two authorities, `issue server` wrote one with only the issuer's. That server would refuse the other authority's clients and peers.

**Cause.** It took its settings from the other servers' directories, but its `ca.pem` from the authority's.

**Fix.** It adds each authority that all the servers' directories have.

**Rejected.** To copy the newest server's file, or to join them all. The directory of a removed server would then bring back an authority that was dropped. Files that were changed only on the hosts cannot be seen.

**Test.** `cli::kept_authorities::a_new_server_trusts_the_authorities_that_all_the_others_do`.

**Cost.** None.
