# The first voter started a second chain after an old disk or a second `found`

**Found by** an independent model tester of the tools.

**How it showed.** One voter was grown to three. While the other two were paused, the first came back with an old disk, or with an empty one and `found`. It gave
tip 0 and acknowledged another block 1. Its config named only itself.

**Cause, fix and cost** are those of [lone-voters-old-disk](lone-voters-old-disk.md). This case is why the fix does not rely on the config's members. A second
`found` leaves the voters file alone, so it counts as one more old disk.

**Test.** `replica::former_voters::a_voter_with_a_disk_from_when_it_was_alone_waits`, in which no config names a later voter.
