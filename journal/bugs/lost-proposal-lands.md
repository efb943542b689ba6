# A proposal was called lost, and its earlier commit then landed

**Found by** a model, reading the rules for [lost proposals](published-called-lost.md). An independent model tester showed it in the last check, on 0.2.0 too.

**How it showed.** A builder sent the commit of a proposal to its only holder, and both were killed while slow syncs or a slow link held that commit up. The holder restarted. A new builder's commit of the same id was `fork_not_found`, and seconds later the first became a block.

**Cause.** Every server had answered that it lacked the proposal, so nothing was logged. But no server's word covers an entry that is on its way to the log.

**Fix.** A commit is told that a proposal is lost only after the log has given it up. The log orders the two, so the caller gets either the earlier commit's block or a loss that holds.

**Test.** `a_commit_is_told_that_a_proposal_is_lost_only_once_…` in the store's `model/lost_proposals.rs`.

**Cost.** The first commit of an unknown id costs a log entry, and is `unavailable` without a majority. A read or fork of such an id still logs nothing, so its `fork_not_found` says only that no server has the proposal now.
