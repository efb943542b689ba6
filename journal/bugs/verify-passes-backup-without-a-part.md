# `verify` passed a backup that had lost a part

**Found by** an independent model tester of the tools.

**How it showed.** Without `base/part-3`, a backup of a spread base was "sound". `restore` refused it. A complete one got the same advice to "verify the others
too".

**Cause.** A holder has only some parts, so opening skips those that are absent.

**Fix.** The key index lists the parts that it was built of, and all of those must be there. That covers backups of 0.2.0, as a new marker would not.

**Test.** `forkwood/tests/cli/backup.rs`: `a_backup_of_a_spread_base_that_has_lost_a_part_does_not_verify`.

**Cost.** None.

Holders and backups of 0.1.0 have [their own account](verify-passes-old-backup-without-a-part.md).
