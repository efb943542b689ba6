# A refused commit ended a mirror's own proposal

**Found by** an independent model tester. Rank 2.

**How it showed.** A committer was handed the id of a proposal that was sealed on a mirror. Its commit was `fork_not_found`, and the maker's proposal and fork were gone.

**Cause.** No member knows a mirror's proposals, so the log gave the id up, and the mirror applied that to its own.

**Fix.** No entry ends what was sealed on a mirror, since that can never become a block. It costs nothing.

**Test.** `server::mirrors::a_refused_commit_ends_no_proposal_of_a_mirror`. It replaces Python's expected failure of that name, and checks the fork too.
