# A state of 0.1.0 with a tree of height 4 could not be upgraded

**Found by** an independent model tester of the operator's tools.

**How it showed.** `upgrade`, `verify`, `restore` and `serve` all aborted, with an index out of bounds.

**Cause.** The conversion asked for the empty subtrees up to a tile's height, which such a tree does not reach. No kept directory had so low a tree.

**Fix.** It asks for the tree's own levels.

**Test.** `forkwood/tests/cli/old_data.rs`: `trees_of_the_least_and_the_greatest_height`, on a store that 0.1.0 wrote with every kind of tree at heights 4 and 52.

**Cost.** None.
