# The repeat of a proposal's publish said that nothing had happened

**Found by** an independent model tester. Rank 3, and also in 0.5.0.

**How it showed.** `publish_proposal` landed, and the client was cut off before the answer: `outcome_unknown`. Its repeat reached no server and said `unavailable`, while a reader forked the proposal.

**Cause.** Whether a request may have arrived was kept for one call only.

**Rule.** A client counts, for each proposal, the publishes whose callers have had no sure answer. While there is one, `unavailable` and `overloaded` become `outcome_unknown`. Final answers stay, since a proposal that is lost, or whose base is pruned, is so whether or not it was published. A first version changed `block_pruned` too, which an existing test caught. Rust, Python and TypeScript do the same.

**Test.** The call rule "nor is its repeat that reaches no server", in all three languages.
