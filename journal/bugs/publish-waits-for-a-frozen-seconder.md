# Publishing a proposal waited for a frozen server

**Found by** an independent model tester who attacked [the second hashing by a peer](../second-half-of-a-slot.md#the-second-hashing), with the script `publish-waits-for-a-frozen-seconder`. Rank 3. No release had it.

**How it showed.** On a whole state with one of three voters frozen, a builder published four proposals at once. The slowest took 2.1 s, where it had taken 0.5.

**Cause.** The origin leaves the second hashing to its peers until somebody waits for the layer. The copying of a proposal waited for the layer's job directly, and so never said that it did. The sound peer could not answer for a publication that had been replaced, which left the frozen one's timeout.

**Fix.** No other crate can reach that job now, and both ways to wait for it say so. So the origin hashes a published proposal twice itself, unless a peer is quicker.

**Test.** The store's `whole_publishing::a_proposal_is_published_beside_a_frozen_server_when_no_other_seconds_it`.
