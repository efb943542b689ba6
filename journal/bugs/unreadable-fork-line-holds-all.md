# An unreadable `fork` held back every other fork

**Found by** an independent model tester.

**How it showed.** A commit was refused though no change had been.

**Cause.** The fix of [script-commits-without-astray-change](script-commits-without-astray-change.md) took its free name for an astray change.

**Fix.** Such a line counts only against its own name.

**Test.** `cli::scripts::an_unreadable_fork_holds_back_only_a_fork_of_its_name`.

**Cost.** None.
