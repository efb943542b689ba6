# After `admin lost`, an old whole machine gave block numbers again

**Found by** an independent model tester.

**How it showed.** Voters 2 and 3 acknowledged blocks 2 to 14. Voter 3 died, and voter 2 was put back with its voters file. `admin lost 3` succeeded, and the next block was number 2.

**Cause.** Nothing tells that state from a power cut, and the command went on with the next number.

**Fix.** The numbers leap at random. [The decision](../leaping-numbers.md) has the options, the costs and what stands. The blocks themselves are lost.

**Tests.** `cli::lost_voters::a_whole_machine_that_was_put_back_gives_no_number_twice` and `cursors_archives_mirrors_and_followed_backups_go_on_across_the_leap`, and `replica::lost::the_leap_outlasts_a_restart_of_all_before_any_has_led`.
