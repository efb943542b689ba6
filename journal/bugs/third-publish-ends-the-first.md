# An identity's third publish ended its first

**Found by** an independent model tester. Rank 3.

**How it showed.** Three builders shared an identity. The first one's block could still win, but had no witness and did not match.

**Cause.** A server kept two publications of each identity.

**Fix.** It keeps up to 16 that are on the same base as the identity's newest, and that no other extends, and one more besides. A lone builder thus has two, as before.

**Not chosen.** To keep all for 12 s would hold 60 dead blocks for each builder of a chain with 200 ms blocks.

**Cost, and what stays.** Rivals take memory, within their identity's share. Publications on other bases than the newest still give way early, and the manual now gives that limit.

**Test.** `server::witnesses::rivals_of_one_identity_each_keep_their_witness`.
