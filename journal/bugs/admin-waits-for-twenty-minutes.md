# An operator's command could go unanswered for 20 minutes

**Found by** an independent model tester of the replica's fixes, who saw no answer to `admin remove` in 40 s while the stores' syncs took 5 s.

**How it showed.** That case ends by itself, in 24 to 30 s here: it is two syncs of the store, of three calls each. But reading it led to waits that had only the bound meant for copying a state, of 10 minutes and one repeat.
One was behind an entry that no majority could log, and one for a leader that was being removed and had no fit successor.

**Cause.** The command gave up only for a hang of the leader's own disk.

**Fix.** Each wait on the other voters ends after 20 s with `outcome_unknown`, and says whether the change was accepted. Only a newcomer's catching up may take longer.

**Test.** `replica::hangs::an_operator_is_answered_while_an_earlier_entry_cannot_be_committed` and `…_while_a_leader_that_is_removed_has_no_successor`.

**Cost.** A change that needs longer gives `outcome_unknown`, and is finished all the same. A server tries twice, and the client then tries each other server, so the answer can still take 40 s for each.

**A wrong guess.** A first test cut the two successors apart. It passed without the fix.
