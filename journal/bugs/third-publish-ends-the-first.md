# An identity's third publish ended its first

**Found by** an independent model tester. Rank 3.

**How it showed.** Three builders shared an identity. The first one's block could still win, but had no witness and did not match.

**Cause.** A server kept two publications of each identity.

**It stands.** We kept up to 16 rivals on one base, and undid that. An independent model tester showed that on servers of 1 to 2 GiB one builder's rivals then filled the room for publications. Later ones, other identities' too, silently published nothing, which is worse.

**A rule to try.** Keep rivals, but have those beyond two give way before `has_room` refuses anybody.

**Test.** `server::witnesses::rivals_of_one_identity_each_keep_their_witness`, which is expected to fail.
