# An operator could remove the last holder of a part

**Found by** an independent model tester of the late fixes, who followed operations.md with no fault.

**How it showed.** On a spread base a new voter holds no part unless it is told to. Three `replace-voter` succeeded, each of which says that the old host may go. Once the last was stopped, no member had half of the parts.

**Cause.** The leader waited for [the newcomer's own parts](replacement-lacks-the-base.md), and never asked what the leaver held. A follower's removal had no check at all.

**Fix.** A removal or replacement is refused if the leaver has lately reported a part that no remaining member has. A leaver that has been silent for half a lease can go, or a dead holder could never be removed.

**Test.** `the_last_holder_of_a_part_is_neither_replaced_nor_removed` in the command line's `spread.rs`.

**Cost.** The only holder of a part that has just died cannot be removed for 30 s.

**Left.** The first two replacements still succeed, and leave the part with one copy, which `status` shows. To demand a majority would refuse the removal of a holder beside a dead one, which is when an operator most wants it. A leader whose base is still whole makes no check.

**Two tests changed.** Those of a `grow` whose new holder is removed did just this, on a base with one copy. They now have two copies, and the same demands.
