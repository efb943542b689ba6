# `forkwood run` lost idle forks if the lease was under 2 s

**Found by** an independent model tester of the Rust client.

**Cause.** It renewed every 2 s, whatever the servers' lease.

**Fix.** It renews at a quarter of the lease that the servers describe, if that is sooner. **Cost.** None.

**Test.** `lasting_clients::a_script_keeps_its_forks_alive_within_a_short_lease`.
