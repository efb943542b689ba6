# A proposal's copy was committed on a layer that proved none of its steps

**Found by** an independent model tester, by reading. It came with [checkers that send the block](../opening-a-block.md), and was in no release.

**How it showed.** A share's checker hashes the block's new leaves to the announced root. Only the origin compares the old leaves with what the steps took them to be. But a server that had fetched the layer counted it as proof for its copy of that proposal.

So a stale leaf on both servers, as from one holder, gave the copy the origin's wrong roots. If the copy was offered before the origin's proof failed, it could then be committed, though it did not follow from its parent.

**What it takes.** The stale record must pass its checksum, which [a page's age](../fresh-pages.md) otherwise prevents, and the share's checker must not have it. It was shown on stores in one process, and not on real servers.

**Rule.** A layer from a peer proves a fork only if that fork is on segments whose steps were run on proved leaves. Any other is proved where it commits. That costs one proof, when a proposal is committed on a server where no validator has run it.

**Siblings.** Plain forks already had that rule, and a squash proves each proposal in the same place. To apply a block, a fetched layer needs only the roots that the log has.

**Test.** `faults::extents::checkers::a_copy_of_a_proposal_that_rests_on_its_origin_s_stale_record_is_not_committed` in the store, which failed in three runs of three.
