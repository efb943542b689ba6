# An archive with a cut `lows` file repaired one block for ever

**Found by** an independent model tester who attacked [the rule](../what-will-last.md), with the script `cut-lows-file-is-never-mended`. Rank 2.

**How it showed.** Beside a sound twin, it logged 3,382 repairs of block 12 in 20 s, and was never ready.

**Cause.** Ranges that share a page are read as one. One that lay past the file's end failed them all, so a sound entry of an older block was blamed, and that block was written again in place of the damaged one. A tape of lows also remembers only its last bad entry.

**Fix.** A tape does not ask for what lies past a file's end. A pass notes each block whose lows are bad.

**Test.** The store's `orders::a_history_lasts_only_once_all_the_damage_that_a_reading_has_met_is_repaired`, and the tape's own.
