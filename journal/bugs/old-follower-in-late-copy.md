# A follower that 0.1.0 left late in its copy did not start

**Found by** an independent model tester of the operator's tools.

**How it showed.** `upgrade` and `serve` refused its directory.

**Cause.** 0.1.0 keeps `chain.new` beside `copying` while it checks a copy, and [the earlier fix](follower-of-0.1.0-in-mid-copy.md) knew only the stage before.

**Fix.** `has_a_cut_copy` knows both. It also knows a follower of 0.2.0 that was killed between making `incoming/` and writing `progress`: that has a copy's names and no others.

**Tests.** `directories::a_follower_that_the_first_release_left_in_mid_copy_joins` and `a_follower_that_the_second_release_left_before_its_copy_saved_any_progress_joins`.

**Cost.** None.
