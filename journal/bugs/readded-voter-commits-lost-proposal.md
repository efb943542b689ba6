# A proposal that was called lost was committed once its voter was added again

**Found by** an independent model tester of [the fixes for lost proposals](published-called-lost.md). Its sibling, below, came from reading.

**How it showed.** A voter was added, and a builder published a proposal there and kept it past the lease of its spare copies. The voter was removed, and went on running. A commit of the proposal elsewhere was `fork_not_found`. After `add-voter`, the same commit made a block.
The sibling: a leader that had logged a removal and not applied it took the leaver's commit, though others had stopped asking the leaver.

**Cause.** The search for a proposal does not ask a removed server that no config lists, so it finds the proposal nowhere and logs nothing. The leader refused that server's commits only while its own store said that it was no member.

**Fix.** One rule, in the replica's `raft/tenure.rs`: a server commits a proposal only if it has been a member ever since it got it. A server ends its proposals as it applies an entry that takes it in.
Before each offer it checks that it is a member and has not ended the proposal so, and says how many entries it has applied. The leader logs the commit only if its log has no change of members after those.

**Tests.** Those of the replica's `tenure.rs`.

**Cost.** After a change of members, a proposal's commit waits until its own server has applied that change. A voter commits no proposal from the moment that its removal is accepted, not only once that is finished.

**Rejected.** Refusing the commit as it is applied: a log of 0.2.0 may hold such a commit, which some servers have made a block. Giving up every id that is not found once any voter has been removed: most clusters would log an entry for each search, for good.
Ending a server's proposals at its removal: it may never hear of that, and a member that still asks it can yet save a copy.

**A wrong guess.** The first test hung the leader's `chain` file to keep it from applying the removal. That file is written later, so the test passed without the fix.

**A regression.** At first the check before an offer was that the server still had the proposal at all. A fault test then met a needless `overloaded`, for one that had lapsed just after its commit was made.
