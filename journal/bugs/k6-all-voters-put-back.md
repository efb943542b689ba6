# Voters went on from old data, though their voters files knew better

**Found by** an independent model tester.

**How it showed.** All three data directories were put back by 13 s. The cluster served with no warning, and gave block 2 again. So it did with one voter lagging, one put back and one emptied.

**Cause.** Only `admin lost` compared a log with the entry in the voters file, or asked the followers. A plain survey did neither.

**Fix.** Both now share the tests. Unless caught-up voters vouch for the log, a voter whose log ends before its file's entry counts as having lost data, and no survey ends while a file or a follower is past the longest log. Followers are compared by term first, so one with a longer history that was overruled stops nobody. The file is also written at a clean stop.

**A wrong guess.** We first believed every file. But a voter that led a second chain and was emptied still has that chain's entry, and seven voters waited for it for good in `founders_that_have_yet_to_give_way_…`. So a file does not count if it lacks a change of voters that another records, and a voter drops its entry when it learns that it had gone back, or has caught up without it.

**Cost.** After a restart of all voters, silent followers are waited for, together for up to 1.5 s. A stop takes one more sync, and waits up to 2 s for a disk that hangs.

**What stands.** Data from the last 10 s before a *crash* of all voters passes, unless a follower or [another witness](../evidence-of-old-voters.md) is in reach. A voters file that 0.4.0 left with a higher term of a chain that was given up looks just like a true one, so the voters wait for it, and name the way out. A follower that the old data does not list counts only if it has called by then.

**Tests.** The model's `after_clean_stops_no_number_of_old_data_directories_loses_a_block` and `the_recorded_entry_never_stops_a_sound_majority`. In `replica::gone_back`: `voters_wait_if_all_their_data_is_from_just_before_a_clean_stop`, `one_voters_file_is_enough_…` and `so_is_a_follower`.
