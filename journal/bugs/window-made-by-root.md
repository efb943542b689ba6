# The step for replacing an archive's store, typed as root, stopped its healing

**Found by** an independent model tester of [the new advice](advice-deletes-an-archives-window.md).

**How it showed.** Root moved the window's layers as the manual said. The archive was then ready, but filled no gap. Its next copy of the state failed for good with `Permission denied`. No data was lost.

**Cause.** `mkdir` made `archive/window` root's, so the server could neither empty it nor write to it. The earlier step renamed `layers/`, which kept its owner.

**Fix.** The manual and the refusals say to run the step as the server's user, and the manual says how to mend the owner.

**Test.** None in the suite, since it takes two users. The tester's run of the step as the server's user passed.

**Left.** Nothing stops root from running the step. The server's log then names the file, and `archive_faults` counts it.
