# A receiver served roots that it had found to be wrong

**Found by** an independent model tester. The script is `receiver-serves-disproved-roots`.

**How it showed.** On a spread state, one upper node of a receiver was wrong under a sound checksum. Its own hashing of each published block missed the announced root, and it gave validators those roots and paths all the same, for three blocks of three.

Once [checkers hashed the new nodes](flipped-bit-reaches-other-servers.md), the script passed with no fix, since the receiver found the node as it checked a share. The bug still showed when the builder first published a write to another tree, and then extended that. Nobody checks an extension's shares.

**Cause.** Of the two ways to run a publication, only the one on a whole base proved its own disk after a mismatch. So did a commit, and a proposal's copy did not.

**Fix.** A published segment keeps the root that was announced or vouched for. Whoever hashes another there, the run or a validator, has it only after `answer_for_mismatch` has proved the trail against the base's root. If that fails, the base's forks end and the repair begins. A commit and a proposal's copy call the same function. A root that differs from a vouched one is this server's fault with no proof.

**Not chosen.** Ending the forks at every mismatch. A publisher's bad disk would then end every validator on every server.

**What stands.** Until a root is hashed there is nothing to compare, so a path that is read before that rests on the node's checksum, like any other read.

**Tests.** `faults::extents::wrong_tops` in the store, and `proof::tests::no_fork_is_given_a_root_that_differs_…` in `forks`.
