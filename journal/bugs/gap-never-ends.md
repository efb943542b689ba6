# An archive that had copied a spread state took its gap for lost data

**Found by** an independent model tester, with the script `gap-never-ends`. Rank 2.

**How it showed.** No disk was touched. Yet the gap was `unavailable` in place of `block_pruned`, `backup` failed, and `verify` called the history cut.

**Cause.** A copy's pieces are of later blocks than its `folded`, so its span begins at `started`. What the directory knew to be skipped ended at `folded`. If the store folded on before its first word to the log, the blocks between them counted as lost, which hid the whole gap.

**Fix.** The skipped blocks reach the first block of the new span.

**Test.** The store's `outlived_stores::what_it_has_skipped_reaches_its_next_span_though_the_new_store_is_amid_a_fold`.
