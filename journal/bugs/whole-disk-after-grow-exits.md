# A voter with a whole base from before `grow` exited at every start

**Found by** an independent model tester of the core.

**How it showed.** With an old disk it said that no majority of the copies had part 1, while all holders were ready. With a damaged layer it exited as corrupt.

**Cause.** Giving up a whole base was a step of its own before opening. It knew only the holders in the store's own position, and any error ended the start.

**Fix.** It is part of opening, also after a repair, and asks the voters for the members while it waits. Damage leads to a repair or a copy, as on any other
layout.

**Test.** `forkwood/tests/cli/growing.rs`: `a_voter_whose_whole_base_is_from_before_the_growth_rejoins_also_if_it_is_damaged`.

**Cost.** None.
