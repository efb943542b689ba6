# `admin remove` of a leader whose store hung was never answered

**Found by** an independent model tester of hangs.

**How it showed.** With writes under the leader's `layers/` hung, it led on, and its removal had no answer in 60 s.

**Cause.** The command waited for the leader's own store, and [the leader did not hand over](hung-leader-outgrows-memory.md).

**Fix.** It hands over, and the command goes to each new leader. If it cannot, the command ends as `outcome_unknown` once one disk job has lasted 10 s. Two siblings:

- A hand-over gave its own store 1 s to find an earlier verdict, and then took the command for new, so a late copy ran twice. It now asks every voter that has applied enough, and waits for one.
- A voter whose log had just begun to hang counted towards the majority that would remain after a removal, which then stopped the cluster. It must now sync what was logged before the check.
  Asking it whether it hangs was tried first, and fails in the 4 s before it knows.

**Test.** `replica`: `hangs::a_leader_whose_disk_hangs_can_be_removed`, `an_operator_is_answered_while_every_store_hangs`, `a_late_copy_of_a_hand_over_…` and `a_voter_whose_log_hangs_does_not_count_…`.

**Cost.** One more peer message. A change of voters may take 4 s longer beside a log that has just hung.
