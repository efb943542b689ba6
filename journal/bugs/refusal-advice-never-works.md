# The advice of the last holder's refusal did not end that refusal

**Found by** an independent model tester of [that refusal](replace-voter-drops-last-holder.md).

**How it showed.** The message said to add the parts to `holds` of another server. One with a lower id, as a voter usually has, never fetched them.

**Cause.** If both list a part, the higher id keeps it. The manual has the missing step, and the message lacked it.

**Fix.** It now also says to take the parts out of the leaver's `holds`, and to restart both.

**Test.** `the_last_holder_of_a_part_is_neither_…` in the command line's `spread.rs` looks for those words.

**Cost.** None.
