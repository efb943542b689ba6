# An archive with a flipped bit was ready, and a rollout destroyed its sound twin

**Found by** an independent model tester, with the script `flipped-archive-is-ready`. Rank 1.

**How it showed.** One bit flipped on a stopped archive. It was ready at once, its twin was emptied, and block 30 was lost for good.

**Cause.** Damage counted only once a read or the scrub had met it, and a terabyte's scrub takes 36 hours.

**Fix.** An archive reads its whole history at every start, and again before a twin's drain or removal. It serves meanwhile. See [the rule](../what-will-last.md) for the cost.

**Test.** `cli::readiness::an_archive_that_was_stopped_is_ready_only_once_it_has_read_and_repaired_its_history` and `a_drain_and_a_removal_have_the_history_that_remains_read_first`.
