# An earlier voter stopped on a tie, and so could start again

**Found by** `later_voters::founders_that_have_yet_to_give_way_stop_no_later_voter`, which failed once on a busy machine.

**Cause.** A voter that hears of later ones asks them all whether they have had its state. It stops if any says no, and marks its directory only if a majority does. A round that spans the end of a partition, or the start of a voter, hears only some.

**Fix.** After a tie it asks once more, and stops whatever it then hears.

**Cost.** It stops up to 1 s later. For that reason it does not take the five rounds of the usual comparison.

**Test.** With fourteen runs at once on three cores, that test failed in 21 of 42 runs, and in one of 42 after the fix. In that one a later voter was silent in both rounds. A tie is then the right finding, so the test now starts such a founder again, and demands that it then stops for good. `founders_that_stop_on_a_tie_…` makes that tie on purpose.
