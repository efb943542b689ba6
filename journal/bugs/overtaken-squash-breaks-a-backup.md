# A squash that was overtaken made a followed backup unusable

**Rank 1. Fixed.** `faults::backups::every_block_of_a_spread_cluster_…` failed once: `restore` said that an entry of the backup's log did not fit its copy of the state.

A squash is *overtaken* when one of its ancestors is committed ahead of it in the log. Its steps are then wrong, but its proposal can still win, so the entry leaves the attempt open and the server logs it again. It is the only entry that offers a block and decides nothing.

A voter tells a backup which block each entry made, and took that from the attempt's verdict. So the overtaken entry was given the block of the later one, and no block from there on could be restored. Had the attempt never been logged again, it would have had no verdict, and the backup would have stopped at that entry for good.

| Option | Verdict |
|---|---|
| Give the overtaken attempt a refusal | The client would need a new attempt, and would have to know this case |
| Keep each verdict's place in the log | A change of the chain's format |
| **A squash with an ancestor that is a block has made none** | Kept. Ancestors that it absorbs never become blocks, so this holds whenever it is asked |

Such an entry may also come after the winner, and is then told of the winner's block. So `restore` now requires of a loser only that it makes no new block.

`replica::backups::a_squash_that_an_ancestor_has_overtaken_…` has both cases, and failed with the same message before the fix. The first failure's backup was not kept, so we did not see that its entry was a squash.
