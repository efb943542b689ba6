# Idle leases on proposals that had lost ended a validator's live fork

**Found by** an independent model tester of the core.

**How it showed.** A validator forked both rival proposals of each block, and closed those forks. After 17 blocks a write of one leaf to its own fork ended that: the identity would pass its share. All that it held was leases on the losers.

**Cause.** Leases were ended only when the whole account was full, and not when a claim was about to be refused for its own identity's sake.

**Fix.** Before each review, an identity that has no room for its waiting claims, or for one more fork, loses its longest-idle leases on proposals that the chain has left behind (`release_outrun` in `admission/leases.rs`).

**Test.** `leases_on_proposals_that_have_lost_…` in the server's `reclaim.rs`.

**Cost.** Such a proposal may be gone before its lease would have run out, though a rewind could have let it win.

**Rejected.** Ending leases on proposals that can still win, for the sake of one write. Skipping the review in a round that ends a lease, since a client could then put off every review.
