# `admin lost` gave numbers twice beside a follower that had them

**Found by** an independent model tester.

**How it showed.** Voters 2 and 3 acknowledged blocks 4 to 6. Voter 3 died, and voter 2 was put back by a few seconds. `admin lost 3` succeeded, block 4 was given again, and the follower with the last running copy stopped as diverged.

**Cause.** The operator's word was wrong, and the command asked only the voters, none of which could tell.

**Fix.** It first asks every member what it has applied, and refuses if that is past the longest log. An applied entry is committed, so a sound majority is never refused.

**A wrong guess.** That passed its test, and the tester's script still failed: its voters did not know the follower either. So the load reports that followers send count too, as `so_it_is_if_the_voters_have_forgotten_that_follower_too` demands.

**Test.** `cli::lost_voters::the_command_is_refused_while_a_follower_has_blocks_that_the_voters_lack`.

**Cost.** A silent follower delays the command by up to 1.5 s.

**What stands.** With no such follower, a data directory from the last 10 s [passes for a sound one](../lost-voters.md#what-cannot-be-checked), even after a clean stop. `cli::lost_voters::a_data_directory_from_the_last_seconds_…` is expected to fail.
