# A backup whose donor restarted lacked acknowledged blocks

**Found by** an independent model tester of the tools.

**How it showed.** The donor crashed during the backup, and came back behind and cut off. The backup exited 0, "verified", at block 5 of 20.

**Cause.** The command asked for the tip once, at its start. A later process of the donor then lent its chain, whatever that had.

**Fix.** A server confirms with the voters that it is current before it lends its chain to a backup. What it lends does not outlast a restart.

**Tried.** Comparing tips at the end would miss a rewind or a finalization.

**Test.** `backup::a_donor_that_restarts_behind_the_voters_does_not_end_a_backup`.

**Cost.** A backup needs a majority near its end too. It resumes once there is one.
