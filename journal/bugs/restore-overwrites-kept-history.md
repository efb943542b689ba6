# After a restore, a kept history's later blocks were written over

**Found by** an independent model tester who followed the manual.

**How it showed.** A cluster at block 40 was restored from a backup of block 10, and its archive's history joined the new cluster. The archive deleted `window/`, and appended over the only layers of blocks 11 to 40.

**Cause.** A span whose last number the chain had skipped counted as the chain's own, with a dropped end. That was [chosen for the old override](archive-after-override.md), where the operator had given those blocks up. Since then every restore skips numbers. The kept window went by the same rule.

**Fix.** A block of which the chain has no header is another chain's. Such a span is never appended to, and is set aside once another has its shared blocks. A kept window with such layers is renamed to `window.set-aside-*`. So is one whose layers have the chain's numbers but other roots.

**Test.** `after_a_leap_it_serves_the_blocks_that_are_left_and_keeps_the_files_of_the_others`, in the store's `outlived_stores`. It replaces `after_a_leap_it_gives_up_the_dropped_blocks_and_no_other`, which demanded the overwriting by its count of spans. It counts the ranges served instead, and adds that both kinds of files are unchanged.
`two_archives_fill_each_others_gaps_after_a_leap_…` demanded one span and nothing else. It now demands no gap, and one span beside the old one, which must be unchanged.

**Cost.** The archive needs room for one more state, until its operator deletes what is set aside.
