# The last holder of a part could still be removed

**Found by** an independent model tester of [the check for that](replace-voter-drops-last-holder.md).

**How it showed.** In three ways, each with exit 0. A part's last two holders, a voter and a follower, were removed some 10 ms apart. Or one of the two died with its disk, and the other was removed 10 s later. Or a new holder was removed within 200 ms of taking a part over, while the old one deleted it.

**Cause.** The check counted as staying every member, and a voter is one until the last step of its removal. And it believed a report for half a lease, which is cautious for the leaver and careless for those that stay.

**Fix.** The voters that stay are those of the goal. Their reports count only while they are on time, which is 2 s in a cluster of up to 100 servers. One that is to give the part up to the leaver does not count.

**Tests.** `a_voter_whose_removal_is_not_finished_…` in the replica's `voter/admin.rs`, and in the store `a_holder_that_has_died_soon_…` in `faults/spread.rs` and that of `spread/claims.rs`.

**Cost.** A removal is refused if the only other holder's reports are late for all of the 5 s that the check is repeated.

**Left.** A holder that dies in the 2 s before the command still counts, as one that dies just after it must.
