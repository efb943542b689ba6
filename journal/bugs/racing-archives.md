# A slow archive's `block_pruned` struck out the archive that had the block

**Found by** a model tester, as a lead from reading. It was shown in a unit test only, and not on real servers.

**Cause.** Archives start at different blocks, so the client strikes out each that says `block_pruned`. It struck out the one that it had asked last. When a silent archive is raced by a second and
then answers first, that is the wrong one, and the call ended as `block_pruned`.

**Fix.** It strikes out the one that answered. **Cost.** None.

**Test.** `archives::tests::a_slow_archive_that_lacks_a_block_does_not_speak_for_the_one_that_raced_it` in the client.
