# One peer's hung disk held a thread for each question about its oldest order

**Found by** reading.

**How it would show.** An archive's gathering could not end, and each of its questions kept a thread of that peer.

**Cause.** That look-up had no guard against hung reads.

**Fix.** [The inventory](../inventories.md) has replaced it, and is read under the same guard as every other look-up.

**Test.** `hung_reads::calls_about_old_blocks_whose_reads_hang_are_answered`, in the store.

**Cost.** None.
