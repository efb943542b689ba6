# An identity's third publish ended its first

**Found by** an independent model tester. Rank 3.

**How it showed.** Three builders shared an identity. The first one's block could still win, but had no witness and did not match.

**Cause.** A server kept two publications of each identity.

**A fix that was undone.** We kept up to 16 rivals on one base. An independent model tester showed that on servers of 1 to 2 GiB one builder's rivals then filled the room for publications. Later ones, other identities' too, silently published nothing, which is worse.

**Fix.** Older rivals now have a room of their own: 16 of them and M/24 for a whole server, which the publishers fill by turns. `has_room` leaves them out, so nothing is refused for their sake (`publish/room.rs`).

**Rejected.** Dropping them only when room is short. Their memory is freed on another thread, so the next publication could still be refused.

**Tests.** `server::witnesses::rivals_of_one_identity_each_keep_their_witness`, and `one_publisher_s_rivals_take_neither_…` in `room.rs`.

**Cost.** That memory, for 12 s. Rivals beyond it still end early, as the manual's limits say.
