# An operator's command waited on each server in turn

**Found by** an independent model tester.

**How it showed.** With no leader, a command took 10 s for each live server, and a change that could not finish took 40 s for each.

**Cause.** The client gave every server the full wait, since the one before might have been the only one that was cut off.

**Fix.** Once one server has waited in vain, the others get the command with a limit on their lag, as other calls do. One without a leader sends it on within about a second. If one that has a leader cannot finish it either, the command ends.

**Cost.** A slow change gives `outcome_unknown` after two waits, where a third might have seen it finish.

**Test.** `a_command_waits_once_for_a_leader_…` in the client's `turns.rs`.
