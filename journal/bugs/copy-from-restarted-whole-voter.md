# A holder copied from a whole-base voter that had folded past a pin

**Found by** a model reading the fix of [copy-from-ended-archive-cannot-read](copy-from-ended-archive-cannot-read.md).

**How it showed.** Only among stores in one process. A voter with a whole base restarted during a pin and folded its backlog, and a spread server then took it as its donor. Such a copy lacks the layers that it needs to read the holders' parts.

**Cause.** Every whole voter was trusted to keep step with the holders, but one that starts folds before it has heard of them.

**Fix.** The donor says whether a majority of the holders is behind it, and a spread server then turns to another. For its first 2 s a whole base that has folded and has not heard of holders says so too.

**Test.** `spread::moves::a_holder_copies_from_no_whole_voter_that_has_folded_past_the_holders` in the store's `faults`.

**Cost.** A new holder waits up to 2 s for a voter that has just started. If only such donors are left, it waits for the pin to end.

**What is left.** A voter that hears from no majority of some part's copies cannot tell, and lends. One that is ahead is still not spare until the pin ends, so `grow` waits.

**Considered.** Having every whole base wait at its start before it folds. That slows clusters that never grow, and does not cover holders that were passed over.
