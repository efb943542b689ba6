# `export --data` converted a backup of 0.1.0 in place

**Found by** an independent model tester of the tools.

**How it showed.** After `export` or `run --data`, 0.1.0 could no longer restore the backup that had been taken as the way back.

**Cause.** Both opened a backup as they do an embedded store: upgraded, and for writing. So a backup of the present format was changed too, by its folds and its
journal.

**Fix.** A cluster's data, and all that `export` reads, is upgraded only in a copy in `TMPDIR`. A backup is opened for reading, under a shared lock. A stopped
server of the present format is still opened for writing, since it may have to recover from a crash.

**Test.** `forkwood/tests/cli/old_data.rs`: `a_backup_is_verified_restored_and_read`, and `forkwood/tests/cli/backup.rs`:
`readers_share_a_backup_and_leave_it_as_it_was`.

**Cost.** Each such command on a backup of 0.1.0 needs the time and room of an upgrade. `upgrade --data` converts it once.
