# A backup had no history if the archive was down

**Found by** an independent model tester.

**How it showed.** It was "verified", with nothing on standard error, and its old blocks were pruned.

**Cause.** The command knew only of the archives that answered.

**Fix.** A voter says what all archives may have, by the log and by their answers. The backup takes that from as many archives as it needs, or fails. With `--server`, `--share` or `--allow-missing-history` it names what it leaves out. See [the inventory](../inventories.md).

**Cost.** A backup waits up to 3 s for a silent archive, and by default fails while the only one is down.

**Test.** `cli::inventories::a_backup_lacks_a_silent_archives_history_only_if_it_is_told_to`.
