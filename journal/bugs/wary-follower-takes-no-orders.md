# A follower that holds waited for its voter, which waited for its extents

**Found by** an independent model tester, before any release. It takes a power cut and damage. No data was at risk.

**How it showed.** A voter and two followers shared one copy of the state. After a power cut the voter had its last blocks only in its log, and a follower had lost the file `crowns`, without which no extent is served. The cluster never came back. Before [the rule for starting servers](starting-server-believes-a-forger.md), it did in four seconds.

**Cause.** A wary follower sent no heartbeat, so its holder got no orders, and only orders make it prove its extents again. It stays wary until a voter has applied its log, and the voter needed those extents for that.

**Rule.** A wary follower sends its heartbeats, but only to the voters that it has saved, as a wary holder does. Its holder then proves the extents from the follower's own chain.

**What stands.** A server that only holds has no chain of its own, and a voter that has yet to apply its log gives it nothing. So the cluster still waits if *every* copy of an extent has lost its `crowns` while *every* voter needs that extent to catch up. That is more damage than the guarantees cover. To end it, a voter would have to take the revocations from its log before it has applied them.

**Test.** `cli::retired_keys::starts::a_follower_that_starts_proves_the_extents_that_its_voter_needs_to_catch_up` failed before.
