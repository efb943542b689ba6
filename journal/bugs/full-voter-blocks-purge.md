# A voter with a full disk kept the leader from purging its log

**Found by** an independent model tester of hangs.

**How it showed.** With 4 MiB to keep, the leader's log grew to 281 MiB.

**Cause.** An append to the full voter waited for 120 s, and openraft purges nothing that is on its way.

**Fix.** A voter whose log cannot be written refuses entries, also those that it is waiting with. Once purged past, it would hold the logs for a copy that cannot succeed: see [failing-copy-fills-voters](failing-copy-fills-voters.md).

**Test.** `replica::room::the_leader_purges_its_log_beside_a_voter_with_a_full_disk`.

**Cost.** Such a voter falls behind the log, and must copy the state, sooner.
