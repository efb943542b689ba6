# The commit of a lost fork said `block_pruned`

**Found by** the checker, once, in `faults::archives` on a machine at a load of 300.

**How it showed.** A fork that built on a proposal outlived its pin. Its commit was refused as `block_pruned`, where a lost fork must say `fork_not_found`. Nothing was committed.

**Cause.** The pin is on the block under the proposal. The proposal, and with it the fork, learns of that pin's end only at the next sweep. A read or a write that meets it first ends the fork, but the commit's proof passed the error on as it was.

**Fix.** A proof that finds a block pruned ends the fork too. That also covers the commit and the squash of a proposal, which then look for another copy.

**A wrong guess.** The first test ended the pin by its deadline, and passed without the fix: the same sweep ends the proposal a moment later. A floor that passes the pin leaves a gap until the next sweep.

**Cost.** None.

**Test.** The store's `extents::pins::a_commit_that_finds_the_block_under_its_proposal_gone_says_that_the_fork_is_lost`.
