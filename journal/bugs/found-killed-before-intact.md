# A `found` that was killed could not be repeated

**Found by** an independent model tester of hangs.

**How it showed.** Killed between making `raft/log` and `raft/intact`, `found` then said that the directory was a voter's already, and the lone voter waited for
ever for a log that it thought lost.

**Cause.** `raft/` was taken for a finished founding.

**Fix.** `unfinished-found` is there from before the first write until after the last. `found` goes on where it is, and all else refuses it. See [what a
directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/cut_short.rs`: `a_founding`.

**Cost.** None.

Making `raft/` under another name and renaming it was the suggestion. It leaves a `serve` after the stamp and before the rename just as stuck.
