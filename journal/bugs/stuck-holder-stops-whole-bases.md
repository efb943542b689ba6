# A new holder that could not fold stopped a whole base's pruning for good

**Found by** an independent model tester of the fix of [grow-leaves-a-voter-unable-to-start](grow-leaves-a-voter-unable-to-start.md), which caused it. No release has it.

**How it showed.** During a growth the only holder's disk refused writes. The voter, which had every part, kept 203 layers for a window of 4.

**Cause.** A whole base folds no further than the holders that may replace it, and passed over only those that were silent.

**Fix.** It also passes them over once they have stood at one block, behind its window, for longer than a pin can last. Its base is then not spare, so `grow` waits.

**Test.** The store's `faults`: `spread::moves::a_whole_base_passes_over_holders_that_do_not_fold`.

**Cost.** None.
