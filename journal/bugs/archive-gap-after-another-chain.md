# An archive did not fill a gap that followed another chain's blocks

**Found by** a model that compared the manual with the promises. It was a cost of the fix of [archive-serves-the-lost-chain](archive-serves-the-lost-chain.md).

**How it showed.** After a restore or an override, an archive had blocks of the lost chain, and joined more than a window later. It went on lacking the blocks in between, although another archive had them. No read was wrong.

**Cause.** A span with another chain's blocks is kept whole, so it never grows. Spans are named by their origin, so the archive took no second one of the same origin from a peer.

**Fix.** Once somebody has the layer that follows, the archive makes the span again in `unfinished/`, from its own base and shared layers, while the old one serves (`archive/renew.rs`). The new one is then named `ORIGIN.new`,
the old one is set aside whole, and the new one takes its name. A start finishes those renamings.

**Tests.** In `store::faults::outlived_stores`: `a_gap_after_another_chains_blocks_is_filled_while_the_shared_ones_are_served`, and `filling_such_a_gap_costs_no_block_of_either_chain_wherever_the_power_is_cut`,
which loses the shared blocks without the step at the start.

**Cost.** A second copy of that span's base and shared blocks, until the operator deletes the one that was set aside. A restart begins that copy again.
