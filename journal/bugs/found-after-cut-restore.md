# `found` after a restore that was cut short founded an empty chain

**Found by** an independent model tester of the operator's tools.

**How it showed.** After Ctrl-C in `restore`, the next step of the manual exited 0, and the server served an empty block 0.

**Cause.** `found` asked only whether `chain` exists.

**Fix.** It refuses what another command has yet to finish: see [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/cut_short.rs`: `a_restore` and `an_import`.

**Cost.** None.
