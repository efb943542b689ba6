# A restored cluster let a holder go that it had no room without

**Found by** [the drill](../operator-generator.md), seeds 7034 and 7228. Rank 3: the other two copies stayed.

**How it showed.** A cluster with three holders and three copies was restored from survivors, and one holder started on an empty mount point. `admin remove` said that it had no extent left, and let it go. Every extent then stayed a copy short. A cluster that was not just restored refuses that for lack of room.

**Cause.** The check for room counted the extents that the leaver would be stuck with. A restored cluster assigns none while it waits for its holders' reports, so one that reports none was stuck with none.

**Rule.** Until a restored cluster has assigned its extents, a holder retires only if the others have room for every copy. Another holder in its zone lifts the refusal, and `--drop-copies` passes it.

**Wrong guess.** The first rule refused only if the removal left *more* extents without a place. But a holder that the leader has yet to hear counts as no room either way. In seed 7228 one was removed under a second after a change of leader, and the simulator shows that the first rule let such a holder go.

**Tests.** `simulation::lasting_copies::a_restored_cluster_keeps_an_empty_holder_that_it_has_no_room_without` and `or_one_that_its_new_leader_has_yet_to_hear`, which both failed before.
On an unoptimised build with the fix, seed 7034 meets this refusal and passes. Seed 7228 passes too, but there the extents were assigned in time for the usual refusal.
