# `admin remove` in a restored cluster ended before any copy was made

**Found by** an independent model tester, with the script `restored-removal-ends-before-copies`. Rank 1.

**How it showed.** Two of three holders started without their disks, and each was removed at once, with exit 0. One copy was left, and the spares stayed empty.

**Cause.** A removal ends when the map lists nothing on the leaver. A restored map lists only what it has heard of, so a holder without its disk passed for a spare. The guard asked only whether the others had room.

**Fix.** No holder retires while the restored extents are unassigned. Nor does an empty one while a short extent is being fetched, since the seats may have gone to others. The guard on room is deleted.

**Not chosen.** To let a removal end the wait for the old holders: a late disk is then copied for nothing, and the refusal can name `dead_after_ms` instead.

**Cost.** No map shows that it was once restored, so a true spare of any cluster cannot be removed during such a fetch, except with `--drop-copies`.

**Test.** The simulation's `lasting_copies::a_restored_cluster_keeps_an_empty_holder_until_the_others_have_every_copy`.
