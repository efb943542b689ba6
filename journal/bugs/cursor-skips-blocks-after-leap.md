# The cursor of a lost event resumes

**Found by** an independent model tester.

**How it showed.** After a mistaken `admin lost`, an indexer's cursor resumed with no rewind, and three new blocks were left out.

**Cause.** Block numbers [leap](../leaping-numbers.md), and cursors did not. A shortcut's cursor had only a block's serial, which does not leap either.

**Fix.** The chain remembers where it leapt. A cursor's high bits mark the last leap before its event or block, and one whose mark is not the chain's at that place is refused. With no leap the mark is 0, so earlier cursors keep their values. A server that does not know a mark catches up before it refuses.

**What else was considered.** A gap in the count. It has 32 bits and wraps, and nobody knows how many events were lost.

**Cost.** A few bytes for each leap in the index's checkpoint. The mark shares its 20 bits with the cluster's tag, so each leap adds one in a million to the chance that a stranger's cursor passes.

**Tests.** `replica::gone_back::the_cursor_of_a_lost_event_is_refused` and `so_is_that_of_a_lost_block_in_a_shortcut`.

The checker of `forkwood chaos` asked that each cursor be one more than the last, which the manual does not promise. It now asks that of the count, and that the whole cursor is the same on every server, with one mark for each series.
