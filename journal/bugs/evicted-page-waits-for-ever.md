# A server whose reads hung stayed ready

**Found by** an independent model tester, in what [requests-wait-for-hung-reads](requests-wait-for-hung-reads.md) left.

**How it showed.** A request that is stuck in a page fault holds its thread. Nothing noticed, so the server took further forks until it had no thread left.

**Cause.** Only the bulk threads were timed. And no hung read, timed or not, made a server unready.

**Fix.** Each slice of a short request is timed as a read. While any read has lasted 8 s, a fork server or a holder is not ready and says why, and a fork server sends calls on. `/ready` works that out on the control threads, so no watchdog's thread is needed.

**Test.** The server's `hung_thread.rs`, which blocks a request's thread. No real page fault was made to hang, and no holder was tried.

**Cost.** A reading of the clock for each slice. A server that was paused for 8 s may look unready for a moment afterwards.

**Still so.** The stuck request itself gets no answer, since its thread is in the kernel.
