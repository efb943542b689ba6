# A hand-over went to a voter that takes no blocks

**Found by** reading, by an independent model tester, and then shown by a test.

**Cause.** A leader refuses blocks while its own layers pile up. The check of a hand-over asked only that a majority has no pile.

**Fix.** A leader that is fit and takes blocks does not hand over to such a voter. One that is stopping or stuck still may, and so may an election.

**Cost.** None.

**Test.** `cli::spread::the_leadership_does_not_go_to_the_one_voter_on_which_layers_pile_up`.
