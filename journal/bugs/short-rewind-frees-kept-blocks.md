# An operator's short rewind freed the blocks below it

**Found by** an independent model tester.

**How it showed.** After a rewind from 4 to 3, a node with an orphan at height 2 at once dropped blocks 2 and 3 of a running node. No release had this.

**Cause.** Our [fix for overruled holds](overruled-hold-comes-back.md) ended the whole hold.

**Fix.** It lowers the hold to the new tip.

**Test.** The last step of `an_operators_rewind_lowers_the_holds_in_its_way_unless_it_is_refused`.

**Cost.** A deeper reorg still waits for that node, or for a second rewind.
