# A write-protected backup of 0.1.0 "did not verify"

**Found by** an independent model tester of the tools.

**How it showed.** After `chmod -R a-w`, `verify`, `run` and `export` failed for a user other than root.

**Cause.** The scratch copy of `chain` kept the read-only mode. Behind that was a second cause, which the test found: the conversion opened the old files for
writing. `run` and `export` upgraded in place.

**Fix.** The copy gets its own mode, and old files are opened for reading. For the rest see [export-converts-old-backup](export-converts-old-backup.md).

**Test.** `forkwood/tests/cli/old_data.rs`: `a_write_protected_backup_is_verified_restored_and_read`. Run as root, it gives up the capability to write anyway.

**Cost.** None.
