# An archive that had become a voter was ready without its history

**Found by** an independent model tester, with the script `voting-archive-is-ready`. Rank 1.

**How it showed.** Emptied, it was ready in 2 s. The rollout went on to its twin, and no disk had the old blocks any more.

**Cause.** Readiness looked at a history only if the config said `archive = true`, which a voter's cannot.

**Fix.** It goes by the log. A server that runs without a history that it has had is not ready while another archive has old blocks, until its volume is back or `adopt --no-history` gives it up. An archive that waits for such a server names the same ways out.

**Test.** `cli::readiness::a_voter_that_has_lost_the_history_that_it_kept_is_not_ready_until_that_is_given_up`.
