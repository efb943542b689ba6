# `verify` and `restore` took a backup that was cut short

**Found by** an independent model tester of the tools.

**How it showed.** `run --data` made an empty store in an unfinished backup, which then verified and restored at block 0. An archive's backup that was killed
before its history verified and restored without it.

**Cause.** Only `backup` read its marker.

**Fix.** The lock that every way to a store takes refuses a marker, unless it is the holder's own. See [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/cut_short.rs`: `a_backup`.

**Cost.** None.
