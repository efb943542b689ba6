# `bench` waited for a validator that had given up

**Found by** `cli::bench_runs::a_run_that_the_reference_cannot_check_fails`, which takes 2 s and once hung in a full run.

**How it showed.** The run stood idle at block 3, with no fork open. Two servers had each refused one call as `block_pruned`.

**Cause.** Four votes of six commit a block, and with a window of one that prunes its base. A validator that had yet to open its fork was refused, and ended without a word. The slot then waited for its vote until the deadline, which that test sets to ten minutes.

**Fix.** Such a validator says that it has given up. The slot ends, and counts as unfinished as before.

**Test.** `cli::bench_runs::no_slot_waits_for_a_validator_whose_base_was_pruned_before_it_began`, whose validators begin up to a second apart.

**Cost.** None.
