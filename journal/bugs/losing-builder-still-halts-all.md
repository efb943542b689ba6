# A builder whose block lost still halted every adapter

**Found by** an independent model tester.

**How it showed.** All nodes waited for an operator if the builder was only a committer, had restarted, had lost the reply, or was built upon.

**Cause.** Only that builder's memory knew that no source had given the block.

**Fix** of the lost reply. A fork's commit ends its metadata with a random id of its builder's run, by which the builder knows it. Copies of a block are compared by the first 32 bytes of their metadata.

**Tried, and taken back.** The id was that of the builder's hold, and any admin could drop such commits while their builders ran and did not hold them. That cured all four cases, and dropped true blocks in [one](restarted-builder-frees-won-blocks.md) [way](stale-status-drops-builders-blocks.md) and another.
A block that won has the same mark as one that lost.

**Fix** of the committer, and of the block that was built upon. A builder whose source gives a rival of its commit *concedes*: it adds to its hold's name a hash of its run, that rival and the chain's version. A node whose own source gives the same rival may drop forks' commits that are each its own or conceded. Its rewind names that version, and the log judges it.

So a concession only lets another node send the rewind that the builder could have sent as an admin. It avoids both faults of the first try. Nothing is inferred from a hold that is missing, and a new run concedes nothing. A stale list does no harm, since any commit, start or close raises the version. A builder that takes its block up again holds it.

**What stands.**

- A builder has restarted. Its block may have won while its new source lags on an older orphan, or have lost to that very block. The log and all that the sources give are the same, so no rule drops it in one case only.
- The block's parent is final. The builder's hold has then ended, and no server lists it. That needs a record of its own in the log.

**Cost.** One entry in the log for each concession, and one status for each refused sync above another's fork's commit.

**Tests.** `a builder whose block loses drops it, though it…`, `a committer's block that loses halts no node` and `a committer's block that wins after all stays, whatever a stale server lists`. Those of the two cases that stand are expected to fail.
