# Layers piled up past the voters' budgets if the leader's was larger

**Found by** a model, reading the code.

**How it showed.** In a test. With a part's holders down, commits went on though two of three voters were past their budgets. A leader whose base is still whole never has such a pile.

**Cause.** The leader [checked](known-17-layers-pile-up.md) only its own store.

**Fix.** Voters report their piles, and the leader also refuses blocks when those without one are no majority.

**Test.** `commits_are_refused_while_layers_pile_up_too_high_for_all_voters_but_the_leader` in the command line's `spread.rs`.

**Cost.** Such a cluster refuses blocks sooner. Followers and a minority of the voters still stop no commit.
