# A frozen origin held up long requests for as long as its publication lived

**Found by** an independent model tester, in [the change for large blocks](../large-blocks.md). Rank 3: the answers were right.

**How it showed.** On a spread state, a server froze just after it had announced 250,000 keys. A validator's first write took 25 s, and so did that of a rival builder with the same first keys. At 120,000 keys the wait was 12 s, in 0.5.0 too.

**Cause.** Steps that had arrived passed for a live origin, until the publication expired. That life now grows with the block.

**Rule.** Nobody waits for the publication of a server that has sent no report for 8 s.

**Not chosen.** To stop as soon as the origin is unwell. That includes a slow one, and waiters that give up on a slow publication each add a block's work to what delays it.

**What stands.** The 8 s are still more than a slot. A rule that judges a link by the work that crosses it should replace them. With no fault, a rival whose long request is wholly the start of a published block waits for that block.

**Test.** `faults::extents::waiting::a_long_request_does_not_sit_out_the_publication_of_a_silent_origin`.
