# An archive does not fill a gap that follows another chain's blocks

It stands.

**Found by** a model that compared the manual with the promises. It is a cost of the fix of [archive-serves-the-lost-chain](archive-serves-the-lost-chain.md).

**How it shows.** After a restore or an override, an archive has blocks of the lost chain, and joins more than a window later. It lacks the blocks in between, and goes on lacking them although another archive has them. No read is wrong.

**Cause.** A span with another chain's blocks is kept whole, so it never grows. Spans are named by their origin, so `ArchiveCopy::wants_base_of` takes no second one of the same origin from a peer.

**Why it is not fixed.** The span has to serve its shared blocks until its heir has caught up, so two spans of one origin would have to be held at once. No fix was tried. An operator can move the span away.

**Test.** In `store::faults::outlived_stores`, `a_gap_after_another_chains_blocks_is_filled` is expected to fail. `…_once_their_span_is_moved_away` passes.
