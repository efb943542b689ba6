# A backup kept the state of another cluster's unfinished backup

**Found by** an independent model tester of the tools.

**How it showed.** A backup of B into the directory of an unfinished backup of A exited 0, "verified", with A's chain.

**Cause.** The marker was empty and the progress named no cluster, so the copy was finished without its donor. Only block numbers were compared.

**Fix.** The marker names the cluster, and another is refused. A marker of 0.2.0 names none, so its files are deleted first. The chain always comes from this
run's donor: see [resumed-backup-misses-rewind](resumed-backup-misses-rewind.md).

**Test.** `forkwood/tests/cli/backup.rs`: `an_unfinished_backup_is_not_taken_for_another_clusters`.

**Cost.** An unfinished backup of 0.2.0 starts from the beginning.
