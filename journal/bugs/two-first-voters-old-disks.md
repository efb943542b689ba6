# The first two voters of five led a chain of their own after old disks

**Found by** an independent model tester of old disks.

**How it showed.** Two voters were grown to five. Both came back with disks from before, out of reach of the rest for a second. They heard "all members",
acknowledged a second block 2, and went on serving it.

**Cause, fix and cost** are those of [lone-voters-old-disk](lone-voters-old-disk.md). Three grown to seven had the same hole.

**Tests.** `replica::former_voters::the_first_two_of_five_with_old_disks_wait` and `the_first_three_of_seven_with_old_disks_wait`. With only this fix both
waited rightly, and then never caught up: that was [another bug](two-lagging-voters-wait-for-each-other.md).
