# The pins of proposals were not listed

**Found by** an independent model tester, with the script `proposal-pins-unlisted`.

**How it showed.** A proposal whose fork was closed kept 100 layers from being folded. `forks --pins` listed nothing, and the status had no pin.

**Cause.** Both counted only the bases of forks, as did the status page.

**Fix.** `ListForks` also gives each lease on a proposal, with its owner and the block that it pins. All three count those.

**Test.** `a_proposal_that_outlives_its_fork_is_listed_among_the_pins` of the command line.
