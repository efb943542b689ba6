# A read gave up a fork that could not be rebuilt

**Found by** an independent model tester.

**How it showed.** A view had an unpublished seal, or a base that had left the window. Its server was out of reach for 50 s, and one `get` lost it for good.

**Cause.** A read that waits for `resume_ms` gave its fork up, before any rebuild had succeeded.

**Fix.** If only reads of a fork that rebuilds by itself are waiting, they fail and the old fork is kept, as for a renewal. If no rebuild succeeds they are `unavailable`, and the next call tries the old fork again. After a lease it is given up.

**Test.** The case "a read does not give up a fork that no other server can rebuild" in `call-rules.txt`, and the next. The case "a view that said it was lost stays lost…" used this bug to lose its view, and now loses it by a write.

**Cost.** If such a fork's machine has lost power, reads take a lease to say that the fork is lost.
