# A reverted batch insert made a sound server fail its own proof

**Found by** an independent model tester of the store, who built the trigger from reading the code.

**How it showed.** A fork updated two slots of a map, tried a batch insert under a checkpoint, reverted it, and committed. The server said that its copy of the base was damaged, and ended every fork of that block.

**Cause.** Padding has no change in a trail, but an overlay needs the path of the first padded position, so `Cursor::net_changes` makes a stand-in. That had the number at which the range began, not its own. The end of the segment, with
the reverted insert, was hashed first, and a node is reused for an earlier point if its last change comes before that point. The stand-in seemed to. The fork's overlay so had a leaf past its size. Its roots were right, but the proof lacked that leaf's siblings.

**Fix.** The stand-in has the number of the first gap in the changes, which is that position's own.

**Test.** The store's `faults`: `proofs::a_sound_store_proves_a_fork_that_has_reverted_padding`.

**Cost.** None.
