# An archive whose syncs hung was ready, and its twin could be removed

**Found by** an independent model tester, with the script `removal-trusts-hung-archive`. Rank 1.

**How it showed.** After 20 s of hung syncs the archive was ready, and its twin's removal exited 0. After a reset of the hung machine, blocks 21 to 248 were `block_pruned`. `backup` also chose the hung archive.

**Cause.** The inventory called the growing span sound up to the tip unless pruning had *failed*, and a hang is no failure. Only the jobs that entries wait for ended readiness.

**Fix.** By [the rule](../what-will-last.md), a removal counts what an archive has synced before it answers, and any write that hangs ends readiness. A backup prefers a donor that is ready.

**Test.** `cli::readiness::an_archive_whose_syncs_hang_is_not_ready_and_does_not_let_its_twin_go`.
