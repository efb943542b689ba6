# With one voter dead, the leader took blocks until a second's disk was full

**Found by** an independent model tester of hangs.

**How it showed.** Commits and `admin history` then gave `outcome_unknown`, until the disk was enlarged.

**Cause.** The leader counted the voters that said they were short, so a dead one counted as having room.

**Fix.** The [intake](known-6-lag-outage.md) counts those that say they have room.

**Test.** `replica::room::one_nearly_full_voter_stops_commits_only_once_another_is_dead`.

**Cost.** Beside a nearly full voter, a commit is refused with `storage` even if the other is silent only for a moment.
