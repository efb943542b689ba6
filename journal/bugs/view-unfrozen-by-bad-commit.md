# TypeScript: a refused commit opened a view whose other commit could still win

**Found by** an independent model tester of the TypeScript client's fixes.

**How it showed.** A second, malformed `commit` was refused. A `put` was then taken, and the first commit gave a block without it.

**Cause.** The fix of [ts-view-commit-starts-late](ts-view-commit-starts-late.md) remembered only the last commit, on the wrong guess that a later commit shares an earlier one's fate.

**Fix.** The view counts the commits that have won or are unanswered, and is also closed to changes while its fork is in doubt.

**Test.** `call-order.test.ts`: "a refused commit does not open a view…".

**Cost.** None.
