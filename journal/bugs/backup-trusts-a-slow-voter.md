# A backup that followed a slow voter called itself current

**Seen** by an independent model tester. One of three voters had a link of 30 kB/s from the leader. Of nine followed backups, the three that had chosen it said that they had all that was acknowledged until 0.4 s ago.
They lacked eleven blocks of 15 s before. The metric is that same figure.

**Cause.** A batch was current if its voter heard the leader and knew of no later entry. A voter counts as hearing the leader while it is up to 32 entries behind, which is three minutes of slots. The backup also stayed with that voter.

**Fix.** The voter first learns the read index, as it does for `tip`, and waits a second to reach it. Only a batch that reaches that index is current. A voter that cannot still gives what it has, since that is all there is once the majority is lost,
and the backup then goes to the next voter. The test is in `replica::cluster::backups`.
