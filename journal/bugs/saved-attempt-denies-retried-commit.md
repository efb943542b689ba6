# After a commit that timed out, the next won under an id that nobody had saved

**Found by** an independent model tester of the clients.

**How it showed.** A builder saved `fork.attempt` before each commit. The first timed out and was refused unseen, and the second became a block. Both saved ids had the verdict `stale_base`.

**Cause.** The id changed when the refusal arrived, and a commit that was already queued took the new one. TypeScript did the same with two commits that overlapped.

**Fix.** An id that has been read stays until its refusal has reached the caller. Every commit that was called under it gets that refusal.

**Test.** The two cases with `save_attempt` in `crates/client/tests/call-rules.txt`.

**Cost.** A caller that saves ids may get a refusal that is out of date, and must commit once more.
