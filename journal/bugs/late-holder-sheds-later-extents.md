# Kept holders whose disks were late were removed with the only leaves

**Found by** an independent model tester of [the fix for stopped holders](removal-sheds-stopped-holders-later-extents.md). Rank 1.

**How it showed.** A cluster was restored from a survivor that lagged, so the kept holders' extents were of a later block. The holders started on empty mount points, and `admin remove` let all three go without `--drop-copies`.

**Cause.** An empty report was believed, so a holder that answered from an empty directory was protected less than a silent one.

**Rule.** While a needed extent of a spread base has no copy that can be read, no server retires or is removed without `--drop-copies`, whatever it reports. This replaces the rule for silent holders.

**Siblings.** It also covers a later extent that a failed read has made `Unusable`, a voter or follower that also holds and has never joined the map, and an archive, whose whole base may be the last one. The last two never retire, so the removal checks as well.

**Not chosen.** To tell an empty disk from a late one. A holder cannot, from its directory alone.

**Cost.** While all holders of some extent are down, even a server that has nothing needs `--drop-copies`.

**Tests.** `simulation::scenarios::nor_if_it_answers_from_an_empty_mount_point` and `cli::last_copies::no_server_goes_unasked_while_an_extent_cannot_be_read`.
