# `grow` stopped a cluster that had a dead voter, and waited for ever for a drained one

This is also the account of [grow-hangs-on-drained-server](grow-hangs-on-drained-server.md).

**Found by** an independent model tester of the tools.

**How it showed.** With one of three voters dead, `cluster grow` restarted another, which then waited for the dead one, and all commits stopped. With a drained server, the command never ended.

**Cause.** It looked at no server but the one in hand, and there it wanted `ready`, which a drained server never is.

**Fix.** No server is restarted while a voter, or an older server that has yet to let go, is down. The command names those that it waits for, and on one machine it starts them. A drained server that has a leader counts as up.

**Test.** `growing.rs`: `a_growth_restarts_no_voter_beside_a_dead_one_and_passes_a_drained_one`. It was written after the first half had been changed, so only the testers' scripts showed that half fail.

**Cost.** With five voters one could be restarted beside a dead one, and the command waits all the same.
