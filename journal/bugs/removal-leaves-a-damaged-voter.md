# A removal shed the last sound copies of a state

**Found by** an independent model tester, from a lead of ours.

**How it showed.** A page of one voter was zeroed, and its repair failed for a few seconds. Both other voters were removed meanwhile, and those leaves were `corrupt` for good.

**Cause.** [The check](../whether-voters-can-go-on.md) asked the staying voters for their logs, room and lag, but not for damage.

**Fix.** A change in which a voter leaves counts no voter that has damage which awaits repair, or is under it. Unlike a lack of room, that is not weighed against how things are now, since a full leaver may have the only sound copy.

**Cost.** Beside a damaged voter, another can only be replaced until the repair ends. Damage that no read or scrub has met yet is not known, so run `verify` before shrinking to one voter.

**Test.** `replica::quorum::no_voter_is_removed_beside_one_with_damage_that_it_has_yet_to_repair`.
