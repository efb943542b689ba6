# An emptied archive was believed once it had its oldest block again

**Found by** reading, in an earlier review. An independent model tester then showed it.

**How it showed.** An archive ran without its volume, and copied block 0 from one with a gap. `admin remove` then let it go, with the only copy of the gap's blocks.

**Cause.** The log had only each archive's oldest block.

**Fix.** The log has the ranges of each history that a server has run with, under that history's random id. See [the inventory](../inventories.md).

**Not chosen.** One union for each server. Its last range must be open, so it would claim every true gap for ever.

**Cost.** One log entry whenever an archive's ranges change, at most one a second. An only archive whose volume is really lost makes each backup need `--allow-missing-history`, until it is removed with `--drop-history`.

**Test.** `cli::inventories::an_emptied_archive_is_not_believed_for_having_copied_its_first_block`.
