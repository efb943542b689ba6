# `--drop-copies` was refused for a holder whose copies were of another chain

**Found by** `lost_voters::a_holder_that_was_paused_while_its_blocks_were_lost_no_longer_counts_as_a_copy`, which failed in CI and in two further runs. It is in no release.

**How it showed.** After `admin lost`, the only holder's extents were of blocks that the chain lacks. `admin remove --drop-copies` said that the chain needs them.

**Cause.** The map now [keeps a holding until its successors have fetched it](../what-will-last.md), so it can list such a copy. The check that the chain goes on without a holder took every listed copy for one that the chain has.

**Fix.** It skips the extents of which the leaver has only a copy of another chain.

**Test.** That one, and the simulation `a_holder_whose_extents_are_of_another_chain_may_stop_whatever_the_map_still_lists`.
