# A leader that was told to stop could be elected again, and then stopped

**Found by** one failure of `handover::a_leader_has_a_successor_by_the_time_it_has_shut_down`, on a busy machine.

**How it showed.** The others had no leader until their election timers ran out. Nothing was lost.

**Cause.** A successor takes over only once it has saved the leader's last entries, and openraft waits 250 ms for that. After 250 to 500 ms the leader campaigns itself, and wins with the longest log. The shutdown tried once, logged "this server was elected again", and went on.
With both peers' disks held for 600 ms, six of six runs did so. The run that failed left no log, but it took 1.5 s, which rules out the hand-over's timeout of 2 s.

**Fix.** A leader that stops tries up to three times.

**Test.** `handover::a_stopping_leader_that_is_elected_again_hands_over_again`.

**The test had a race too.** A server's status is copied from Raft by a task, so the old leader can know of its successor before that one's status does. The test now cuts the other two apart, so that no later election can count, and waits for the status.

**Cost.** Among slow disks a leader may take a few seconds longer to stop.

**Rejected.** Waiting for a voter to become fit. When a whole cluster is stopped, none does.
