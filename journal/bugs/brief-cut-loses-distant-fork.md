# A brief cut lost a fork that waited for memory

**Found by** an independent model tester, in [round-trips](../round-trips.md).

**How it showed.** A fork had 2 MB of responses on their way, and its next request waited for memory. The link broke, and the resume was `fork_not_found`.

**Cause.** A fork that must wait forgot all but 384 KiB of its responses at once, and every large one, so as to close no circle of waits. A distant client's window is up to 16 MiB.

**Fix.** It forgets them once the client has answered two further pings, or after the 10 s for which an idle fork keeps them. A ping needs no memory, so there is still no circle. They count against their owner meanwhile.

**Rejected.** Keeping a window's worth all through the wait: such forks could fill the account, and lose each other with no fault at all. Waiting for the acknowledgement, which is behind the waiting request.

**Test.** `a_fork_that_waits_for_memory_is_resumed_…` in the server's `frozen.rs`.

**Cost.** Under a shortage, that memory comes free two round trips later.

**Still so.** HTTP/2 sends a ping ahead of queued data. So the last 256 KiB of a response of over 1 MiB can still be queued after both pings, on a link that other streams fill (reasoned).
