# A holder that was only paused kept counting with lost blocks

**Found by** a model, by reading, and then shown.

**How it showed.** A holder was paused while a mistaken `admin lost` took the voters back to before its fold. It went on reporting its extents as sound. No answer was wrong, since fork servers compare each reply with their chain.

**Cause.** A holder compared its extents with the chain only at its start.

**Fix.** It does so again, and forgets its orders, whenever its leader's numbers are of another series than the last that it saw.

**Cost.** After each `admin lost`, every holder asks for one header, and may miss two heartbeats.

**Test.** `cli::lost_voters::a_holder_that_was_paused_while_its_blocks_were_lost_no_longer_counts_as_a_copy`.
