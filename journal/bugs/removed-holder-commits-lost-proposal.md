# A removed follower committed a proposal that the others had called lost

**Found by** an independent model tester of the fix of [published-called-lost](published-called-lost.md).

**How it showed.** A follower with the last copy was removed while it ran. The others said `fork_not_found`, and its commit then became a block.

**Cause.** The search asks members, and the servers of its own config. A removed one that is in neither is not missed, so nothing was given up. The leader took its commits all the same.

**Fix.** The leader takes the commit of a proposal only from a member. No member copies from a server that it does not ask, and a removed server rejoins only by a restart, which loses its proposals.

**Test.** `a_removed_server_commits_no_proposal_…` in the server's `proposals.rs`.

**Cost.** Such a commit is `overloaded`, with the reason, or `outcome_unknown` once its client has repeated it. So is one from a follower whose joining the leader has yet to apply, until it has.

**Later.** A voter can return without a restart, and the leader went by what it had applied. [One rule](readded-voter-commits-lost-proposal.md) ended both.

**Rejected.** Giving up every id that is not found, which would have each search for a secret proposal write to the log of a healthy cluster.
