# A holder forgot a revocation that it had learned from a voter

**Found by** an independent model tester of [that fix](restarted-holder-serves-revoked-server.md). Rank 3.

**How it showed.** Restarted alone, it admitted the key again. One that had only been paused never asked.

**Cause.** Only a briefing was saved, and only a start asked the voters.

**Fix.** It saves what it learns, and asks again once it has had no briefing for 5 s.

**Test.** The end of `a_holder_that_was_down_learns_a_revocation_from_a_voter_that_has_no_leader`. The pause has no test in the project.

**Cost.** One roster from each voter of its config, in each such outage.
