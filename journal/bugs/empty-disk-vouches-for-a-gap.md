# An emptied archive vouched for a gap in an old copy of its history

**Found by** reading, as what stood of [missing-span-says-pruned](missing-span-says-pruned.md), and then shown by a test.

**How it showed.** An archive wrote blocks 1 to 10 to its history, and stopped before it had logged that. It came back with an empty data directory and an older copy of the history. Those blocks were `block_pruned`, while the other disk had them.

**Cause.** A store with a new name was taken to leave a true gap, whoever had replaced it.

**Rule.** Every block that an archive's stores have got past counts as written, unless its data directory says that it *skipped* them. The superblock gets that from the old store's manifest before a copy replaces it, or from the layers that an operator has saved before emptying the directory. An empty disk has neither, so the gap is `unavailable`, and fails `verify` and backups.

| Not chosen | Why |
|---|---|
| Log each append before it is made | It is exact, and would also cover snapshots. But an archive that catches up cannot wait for its own entry, and folding would depend on a leader |
| Log the archive's tip, which is a window ahead of its history | One that catches up passes a whole window between two entries |
| Doubt the gap only for reads | Backups would still leave those blocks out in silence |

**Cost.** An only archive that loses its data directory, and is down for longer than the window, has a true gap that nothing can tell from this one. Its operator runs `forkwood adopt --gaps`. That excuses no block which the log has seen written.

**What stood.** A snapshot of both disks spoke as the old disk did. [That has since been fixed](snapshot-vouches-for-a-gap.md).

**Tests.** `directories::superblocks::an_empty_disk_does_not_vouch_for_a_history_that_lacks_its_last_second` and `a_gap_is_believed_of_the_disk_that_has_skipped_it_or_of_the_operator`.
