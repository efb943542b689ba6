# An archive that was filled by `restore --data` kept its history inside

**Found by** an independent model tester, and again by another (`filled-archive-loses-history-when-emptied`).

**How it showed.** A further archive joined after `restore --data`, or on a copy of a backup. Its history stayed in its data directory, with no warning, and emptying that lost the only copy.

**Cause.** Only [`restore --config`](filled-archive-keeps-history-inside.md) and `found` moved a restored history out, and such a server is never founded. A start moved one only if its superblock said that an old release had begun it.

**Fix.** Every start moves a history that is a plain directory, with the function that those two use. See [the rule](../only-an-operator-ends-a-history.md).

**Test.** `directories::lost_histories::every_start_moves_a_history_out_of_the_data_directory`.
