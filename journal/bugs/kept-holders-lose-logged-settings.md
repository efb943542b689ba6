# A restore that kept the holders applied half of an `admin set`

**Found by** an independent model tester.

**How it showed.** The cluster died with `admin set lease_ms=31000 dead_after_ms=86400000` only in its log. The restored one had the first value and not the second.

**Cause.** A server changed the map in its applier, and a restore had no such step.

**Fix.** Both call one function, `effect`. A restore at an earlier block kept later limits but not later settings of the map, and now keeps both if it keeps the holders.
Onto new holders, `init` chooses those settings. At first `restore` printed that every `admin set` was kept there too, as an independent model tester found (`cut-restore-drops-admin-set`).

**Test.** `a_logged_setting_changes_the_map_too_wherever_the_chain_is_to_end`, among the survivors' unit tests.

**Cost.** None.
