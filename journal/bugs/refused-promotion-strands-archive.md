# After a refused `add-voter`, the only archive could not be a follower again

**Found by** an independent model tester, with the script `refused-promotion-strands-archive`. Rank 2.

**How it showed.** The command was refused. With its old config the archive then exited with "the cluster has a voter with id 4", and old blocks were `unavailable`.

**Cause.** A newcomer gets the log before the change is checked, which takes it off the followers. Its dismissal would have made the log forget its history, so that was refused, and nothing led back.

**Fix.** A new entry, `Demote`, dismisses such a newcomer and lists it as a follower in one step. The dismissal's check of histories is deleted, since it can lose none. To change what the existing entry does would have made a replay of an old log differ from the states that applied it.

**Test.** `replica::membership::the_only_archive_is_not_forgotten_when_it_is_refused_as_a_voter`.
