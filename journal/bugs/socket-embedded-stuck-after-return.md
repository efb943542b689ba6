# An embedded node was stuck when its chain returned to a branch

**Found by** an independent model tester of the connectors.

**How it showed.** After A3, B3 and A3 again, a lone node could neither finalize block 3 nor sync block 4, even after a restart.

**Cause.** The guard against nodes that lag also ran where no other node can exist.

**Fix.** An embedded store always follows its node. One that is stuck already commits its dropped blocks again with the next block.

**Test.** `an embedded store follows its node back to a branch`, in `reorgs.test.mjs`.

**Cost.** None.
