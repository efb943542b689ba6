# An embedded fork that had become the tip was told `stale_base`

**Found by** an independent model tester of the clients.

**How it showed.** A caller timed out `Store::commit` and called it again. The first had made the block, so the second was `stale_base`, and a builder
would write the same leaves again. A dropped `rewind` did the same.

**Cause.** Applying cannot be cancelled once it writes, but the attempt's id lived only in the future, and each call made a new one.

**Fix.** The fork keeps the attempt until its verdict has been returned; the store keeps those of dropped rewinds. The next call fences that attempt, returns
its success if it had one, and otherwise tries anew. A fork that is changed or sealed in between ends, since the old verdict cannot answer for new writes.
Ending the fork at the drop was rejected: the caller would still not learn its block. A proposal's commit was suspected too, but its id already makes a repeat safe.

**Tests.** The four `a_dropped_*` in `crates/store/tests/embedded.rs`. The proposal's passed before the fix, and the others failed.

**Cost.** One more sync for a call that follows a dropped one. A fork that is changed after a dropped commit ends even if that commit lost.
