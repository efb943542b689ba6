# A voter that was added again while its store lagged lent a proposal that was called lost

**Found by** an independent model tester of [the fix for voters that return](readded-voter-commits-lost-proposal.md).

**How it showed.** A voter with the only copy had a slow disk, and its store was many blocks behind its log. It was removed, the proposal was called lost, and it was added again. Another server then copied the proposal from it, and committed it.

**Cause.** A server ends its proposals as it applies the entry that takes it in, but only its log had to be close for it to become a voter.

**Fix.** A newcomer becomes a voter only once it has applied the entry that began its catching up.

**Test.** `a_voter_whose_store_lags_…` in the replica's `tenure.rs`.

**Cost.** `add-voter` and `replace-voter` also wait for the newcomer's store to get that far.

**Left,** by reading: a proposal that is sealed and published on the newcomer after that entry, while it is not ready, ends only as it applies its promotion. A peer could copy it just before.
