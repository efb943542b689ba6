# A copied archive lost its history with its data directory

**Found by** an independent model tester (`copied-archive-loses-its-history`).

**How it showed.** After a copy that followed links, as `scp -r` does, the archive wrote into its data directory with no warning, while the `history-of-*` beside it stood still. Emptying the directory lost every block since the copy.

**Cause.** A start moved a history out only if its superblock said that an old release had begun it.

**Fix.** Every start moves a history that is a plain directory. If there is one beside it too, the server refuses to start, and the operator moves one aside. See [the rule](../only-an-operator-ends-a-history.md).

**Test.** `directories::lost_histories::of_two_histories_the_operator_chooses`.
