# An adapter that was a window behind could not catch up while an archive was dead

**Found by** an independent model tester.

**How it showed.** Every poll was `unavailable`. With no archive it caught up at once.

**Cause.** It turned to the tip only after `block_pruned`.

**Fix.** It also does after `unavailable`, for a block below the window. We first asked the archive for each block, and five blocks took over a minute. So it remembers the height below which the archive failed.

**Test.** `a node that falls a window behind keeps its tip, and catches up, while the archive is down`.

**Cost.** One or two waits for the archive.
