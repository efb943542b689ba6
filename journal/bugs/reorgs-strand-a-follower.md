# After enough reorgs, nobody could follow from the tip

**Found by** trying each way of starting that the manual gives.

**How it showed.** The manual's way back for a consumer is to read the tip's state and follow from that block. After a rewind the tip is an old block. If a window's worth of blocks had been dropped since its commit, the stream
named one whose changes were pruned. After more, the commit itself was no longer among the events. Both gave `block_pruned`, however often the consumer started again.

**Fix.** Headers are kept for good, so in those cases the server makes up the shortest way from that block to the tip. Its cursors name a block and not a count, so each resumes on any server.
Streams that fetch changes take the same way when they meet a dropped block that is pruned. The first version of that spun for ever against a server of 0.3.0, so it is tried once for each block.

**Tests.** `server::events::a_follower_gets_from_any_block_to_the_tip_after_any_number_of_reorgs`, the two after it, and `events.test.ts`.

**Considered.** Always giving the shortcut, which is one rule. But programs rely on block 0 giving every rewind of a short chain.
