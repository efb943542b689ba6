# A live proposal was `fork_not_found` on one server, and then served by another

**Found by** one failure of `archives::an_empty_archive_that_starts_alone_gets_the_history_later` with slow syncs. An independent model tester wrote the script `lost-proposal-is-served-again`.

**How it showed.** A fork of a published proposal was opened just as the pin of its base ended on that server. The answer was `fork_not_found`, which promises that no server has it. Another server still did.

**Cause.** The proposal was found, and its copy ended before the call had. Three steps of an opening then reported the new fork's loss, which a client cannot tell from the proposal's. A read did the same on purpose: it turned `block_pruned` in the middle of the call into `fork_not_found`.

**Rule.** Only the search for a proposal may call it lost. A fork whose proposal was found opens, and says at its first use that it is gone, as it would have a moment later. A read whose copy ends searches again, and gives the search's refusal, or `unavailable` if a new copy has come.

**Left as it is.** A witness looks its proposal up a second time without asking the log. That look says `fork_not_found` only if every keeper has denied it.

**Tests.** `lost_proposals::a_copy_that_ends_as_a_fork_opens_…` in the store's `model`, and `ending_copies::a_read_during_which_one_copy_ends_…` in the server's. No test reaches the third step of an opening, between the fork's making and the server's `opened`.
