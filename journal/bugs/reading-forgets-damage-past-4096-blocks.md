# An archive was ready with thousands of damaged blocks still unrepaired

**Found by** an independent model tester who attacked [the rule](../what-will-last.md), with the script `reading-forgets-damage-past-4096-blocks`. Rank 1.

**How it showed.** About 4,300 small blocks were zeroed on a stopped archive. It repaired some and was ready, and its twin's disk was replaced.

**Cause.** A span remembers at most 4,096 damaged blocks, and leaves the rest to the next scrub. Once those were repaired, it counted as sound.

**Fix.** A span that has had to forget a damaged block counts only once it has been repaired and read again. Less damage costs no second reading.

**Test.** The store's `orders::a_history_lasts_only_once_all_the_damage_that_a_reading_has_met_is_repaired`.
