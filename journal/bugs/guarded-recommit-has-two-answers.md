# A guarded commit of a committed proposal gave its block or `stale_base`, by timing

**Found by** an independent model tester.

**How it showed.** Several committers sent one proposal with the same `if_version`. In the race, 75 of 80 losers were told `stale_base`, while their proposal was the tip. The same request a moment later always got the block.

**Cause.** The rules tested the version before they looked for the proposal's block. But a server that had applied that block sent a `Recommit`, which has no version.

**Fix.** The version guards only a new block. A proposal that is committed, absorbed or given up gets that verdict, whatever the version. Old entries must keep their verdicts, so this order belongs to a new command, `CommitProposalIf`, which squashes use too.
Giving `Recommit` a version would have been consistent as well, but a caller that is told `stale_base` may build the same writes again.

**Cost.** A program that matches on every `Command` needs one more arm.

**Test.** `a_guarded_commit_that_loses_to_its_own_proposal_is_told_that_block`, in the store's `model/squash.rs`.
