# A voter with a disk from before two replacements stayed unready

**Found by** an independent model tester that followed up others' leads.

**How it showed.** Voters 2 and 3 were replaced by 4 and 5, and later ran again. Voter 1 came back with a disk from before. In 6 runs of 14 it learned the leader and never caught up.

**Cause.** Two, from reading. Servers 1, 2 and 3 were all the members of an old set, and none knew better, so the survey ended; behind a partition that is a
[second chain](lone-voters-old-disk.md), which the report had not seen. And the logs of 4 and 5 begin where they joined, so 1 needed the feed or a copy, and sought both only
among the voters of its stale state.

**Fix.** The voters file holds the survey, and the feed and the copy ask [the newest voters heard of](empty-voter-never-rejoins.md).

**Test.** `replica::former_voters::an_old_disk_waits_beside_replaced_voters_and_then_catches_up`. It failed before the fix.

**Cost.** None of its own.
