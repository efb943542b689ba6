# A backup of 0.1.0 at the root of a volume could be restored only by root

**Found by** an independent model tester of the tools.

**How it showed.** `restore` and `export` said "Permission denied", and named no file.

**Cause.** Such a backup is upgraded in a copy, and `copy_tree` went into `lost+found`.

**Fix.** It leaves that out, and names the directory that it cannot list.

**Test.** `old_data::a_write_protected_backup_is_verified_restored_and_read`.

**Cost.** None.
