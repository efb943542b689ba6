# A hand-over went to a voter that takes no blocks

**Found by** reading, by an independent model tester, and then shown by a test.

**Cause.** A leader refuses blocks while its own layers pile up. The check of a hand-over asked only that a majority has no pile.

**Fix.** A leader that is fit and takes blocks does not hand over to such a voter. One that is stopping or stuck still may, and so may an election.

**Cost.** None.

**Test.** `cli::spread::the_leadership_does_not_go_to_the_one_voter_on_which_layers_pile_up`.

## A leader that has the only pile

**Found by** a model, reading the above. A voter with a pile could still be elected, or get its pile while it led. It then refused every block until `admin hand-over`.

**Fix.** A leader with a pile hands over to a voter without one, once those have been a majority for 1.5 s.

**Cost.** Where piles grow on all voters at different rates, the leader may change once before blocks stop.

**Test.** `cli::spread::a_leader_on_which_alone_layers_pile_up_hands_over`.
