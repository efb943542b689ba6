# A dead member's name admitted another cluster's server

**Found by** an independent model tester (`unpinned-name-admits-a-stranger`). Rank 1.

**How it showed.** Two clusters of 0.5.0 shared a user's authority. One was upgraded while its follower 2 was down. The other's `node-2` then joined it from any address, and its owner dropped a saved block.

**Cause.** [A pin that was still awaited](../certificates-name-their-cluster.md) admitted any caller with the member's name. Before the pins were logged, any name passed. And while any pin was awaited, any key passed at any member's address.

**Fix.** One rule replaces the three: a nameless key without a pin passes only where this server has dialled a member whose own pin is open. It is then also taken as a caller, so voters that start together still meet. A late follower or holder is refused until the leader has dialled and pinned it, which it tries four times a second.

**Tests.** `nameless_certificates::the_name_of_a_member_that_has_been_down_since_the_upgrade_admits_nobody` failed before. The unit tests in `known_revocations.rs` now expect a caller's refusal in five places where they expected its admission.

`an_upgraded_cluster_admits_nameless_certificates_only_with_its_members_keys` failed once in CI. It tried the late follower's key as soon as that was ready, and by reading, reached a voter that had neither dialled it nor applied its pin. It now waits for the key to be admitted.

**Cost.** A follower with a nameless certificate that no voter can dial must be renewed at the upgrade. Before, it had to be only if its name was not `node-ID`.

**What is left.** A key of the same authority that answers at the dead member's own address is taken for that member. No earlier release logged its key, so nothing can tell the two apart.
