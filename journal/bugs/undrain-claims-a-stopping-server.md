# `admin undrain` said that a stopping server was in service again

**Found by** an independent model tester, with the script `undrain-claims-a-stopping-server`.

**How it showed.** The command succeeded, and the server stayed drained and exited.

**Cause.** A stopping server kept its mark, and told the caller nothing.

**Fix.** It refuses, and says why. A server that only holds exits at the signal, so it has no such time.

**Test.** In `cli`, `stopping::a_leader_makes_way_at_once_and_votes_until_its_idle_fork_has_committed`, which used to expect the success.
