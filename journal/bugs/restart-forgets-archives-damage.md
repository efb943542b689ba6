# A restart made an archive's known damage count as sound

**Found by** an independent model tester.

**How it showed.** `admin remove` was refused while the other archive knew of a damaged block or order, and passed once that one had restarted.

**Cause.** [The inventory](../inventories.md) had its damage only in memory, and the scrub can take days to find it again.

**Fix.** An archive keeps its known damage in `archive/suspects`. A start reads those places again, and counts nothing as sound until it has.

**Not chosen.** To count only what has been scrubbed since the start. No archive could then be removed for days, or at all with the scrub off.

**Cost.** A new file, which exists only while there is damage. A damaged first state is read in full at each start. A crash within a tick of the discovery, or a full volume, still forgets it.

**Test.** The store's `orders::damage_does_not_count_as_lasting_after_a_restart_until_it_is_gone`. The file has since given way to [a reading of the whole history](../what-will-last.md).
