# A proposal that had just ended with its parent was `unavailable`

**Seen** in fault tests, with no fault. Rank 3.

**Cause.** A server was offered the proposal. Its lease then ended, and its parent went with it. The server took the missing parent for its own inability to copy.

**Fix.** When the parent is lost, it asks once more for the proposal, and goes by that answer. It fetches no parent twice, so tries do not multiply with depth.

**Test.** The store's `lost_proposals::a_proposal_that_ends_with_its_parent_just_after_it_was_offered_is_lost`.

**Cost.** One more question to a peer, in that case only.
