# An archive could delete the orders of the blocks that it had just folded

**Found by** one failure of `orders::a_lost_order_leaves_a_hole_in_the_inventory_and_a_rewind_leaves_none`, in CI. The inventory lacked the blocks 51 to 54. Independent model testers showed it on the program itself with the scripts `archive-deletes-witnesses`, `archive-deletes-witnesses-as-it-folds` and `archive-loses-witnesses-as-it-folds`, each of which holds with the fix.

**How it showed.** The order files of a few canonical blocks were gone from the history, so those blocks had no witnesses. The state and the blocks were whole, and no answer was wrong. An archive lists what it lacks, and fetches it from a peer that still has it. But the other servers delete an order with its layer, at about the same time, so an only archive lost them for good.

**Cause.** When a layer goes, an archive keeps its order if the block is canonical. It asked `Chain::is_canonical`, which knows only the blocks from the last folded one on, and it asked after the fold. If the indexing thread ran in between, the chain had left the fold's earlier blocks to its index, and they passed for dropped. That takes a fold of several layers, and an indexing within the time in which their files are removed. The test indexes at every event, and a server far more seldom. Release 0.5.0 has the fault too.

**Wrong guess.** That a listing of the files had raced with a write. `Shelf::list` looks again at each file that it misses.

**Fix.** An archive deletes an order only if the chain, with its index, says that the block was dropped. If it cannot say, the order stays. The other callers of `is_canonical` ask about later blocks, or have the chain to themselves.

**Test.** `store/src/pruning/mod.rs`: `an_archive_keeps_the_orders_of_blocks_that_are_indexed_just_as_they_are_folded` holds the removal up while the chain is indexed.
