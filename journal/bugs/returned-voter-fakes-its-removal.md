# A voter that had been added again reported its next removal, and stayed

**Found by** an independent model tester, in the fix of [cut-removal-leaves-key-valid](cut-removal-leaves-key-valid.md). It was never released. Rank 1.

**How it showed.** A removed voter got a certificate of a new name, and was added again without a restart. It then took its own `admin remove`, which succeeded at once. It was still a voter.

**Cause.** The leader's farewell was a flag that stayed set.

**Rule.** Only a farewell that comes after the command counts.

**Test.** `cli::nameless_certificates::a_voter_that_was_added_again_reports_no_removal_before_it_has_happened`.
