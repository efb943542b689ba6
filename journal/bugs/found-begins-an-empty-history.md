# `found` began an empty history in place of a restored one

**Found by** an independent model tester (`found-begins-an-empty-history`).

**How it showed.** A restored archive's data directory came to its host without its link and its history. `found` succeeded, and the new cluster called the restored blocks pruned.

**Cause.** `found` made a new place for the history, and recorded it as new, before anything had checked for the old one. It then marked that as the one which the other founders expect.

**Fix.** `found` reads the store first, and so meets the one check of [the rule](../only-an-operator-ends-a-history.md). If the history does lie beside the directory, it puts the link back.

**Test.** `directories::lost_histories::found_begins_no_history_in_place_of_a_restored_one`.
