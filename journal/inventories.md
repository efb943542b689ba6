# An inventory replaces vouching

**The problem.** An archive told the leader two flags: that it had all orders, and that it was not damaged. [Three](bugs/removal-outruns-the-orders.md) [fixes](bugs/archive-vouches-for-lost-orders.md) [each](bugs/one-lost-order-loses-the-older.md) added a condition under which a round of gathering no longer counted. Testers then found nine more ways in which a removal, a backup or a restore lost history or witnesses and reported success.

**The choice.** A store knows the ranges of blocks and of orders that it has: those that are *sound*, and those that are *possible*. It lists its orders once, and every write and read keeps that up. All else is subtraction.

| Decision | Is |
|---|---|
| What an archive fetches | The peers' orders, less its own sound ones |
| What a removal loses | All that the leaver may have, less the others' sound ranges and the window |
| What fails a backup or a restore | What it lacks, within what the sources may have or have damaged |

A doubt therefore counts against both sides: a leaver may have the block, and one that stays may not.

| Question | Chosen | Not chosen |
|---|---|---|
| The unit | Numbers. An order covers all after its parent's, since none of those is canonical, so rewinds and leaps leave no holes | Heights need a header for each of millions of files. Plain numbers add a range to the log for each rewind |
| What the log keeps | The ranges of each history that a server has run with, the present one's with an open end | Closed ranges need an entry for each block. One union cannot tell a true gap from an unmounted volume, and never forgets an order that is lost for good |
| How histories differ | A random id, in the name of an empty file. Older ones have the id 0, so no upgrade writes | By their first block, which [can be copied](bugs/emptied-archive-is-believed-again.md) |
| Where an archive writes an order | In its history, or else beside the layer | Always beside the layer writes each twice, and loses the window's when the store is replaced |
| A damaged order on an archive | It stays until a peer's replaces it, so that backups and `verify` see it | The scrub used to delete it |

**A wrong guess.** A whole file of another chain's block was at first called damaged. `verify` then refused histories that had outlived their chain. It now counts as absent.

**What stands.** Damage counts only once a read or the scrub has met it, so a history is now [read before it is relied on](what-will-last.md). `status` takes the blocks before the oldest known order for those of a release before 0.4.0, so only a backup names the oldest orders if they are deleted. `backup --allow-missing-history` leaves out all of an archive that has a fault, and not just its damaged blocks.

## Tests that changed

| Test | Change |
|---|---|
| `the_sound_archives_together_must_have_every_block` | Its five cases are in `inventory::the_others_together_must_have_every_block`, where a damaged archive has no sound blocks. `an_archive_with_a_damaged_block_is_not_counted_on` checks that link |
| `an_unfinished_backup_is_not_taken_for_another_clusters` | A backup without the admin role now fails before it makes its directory. A witness that cannot be had leaves the unfinished one instead. Every assertion stays |

## Readiness

An archive is ready when it has, undamaged, all that another archive has. It does without blocks that are older than any it ever had only if that one is silent or its own disk is full, and without those that are damaged in both. A holder that has lost extents which were assigned to others meanwhile is ready once those have fetched them. A server that has its data never waits for another holder or archive.
