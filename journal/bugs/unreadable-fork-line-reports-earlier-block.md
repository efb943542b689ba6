# A script's commit reported the block before it, if the `fork` line between had a mistake

**Found by** an independent model tester. A sibling of [script-reports-earlier-block](script-reports-earlier-block.md).

**How it showed.** A commit of `f` ended `outcome_unknown`. The driver forked `f` again at that answer's `block`, which is `null`, so the line was refused, and its write too. Its commit answered with the first block, which lacks that write. A line that is not JSON, or has a misspelt op or name, did the same.

**Cause.** Two lists said what had gone wrong with a fork. The commit of a frozen fork ignored the list of refused changes, and read its own, to which only a well-formed `fork` line added.

**Rule.** There is one list. A commit behind a refused change never gives a block: it is `invalid_argument`, or `outcome_unknown` if the fork is frozen. A `fork` that the store refuses counts too, if a frozen fork that was lost still has the name. That last case was found by reading, and has no test.

**Not chosen.** Counting only lines that may have been a `fork`. If that line is missing, or names another fork by a slip, all that shows is the refused write.

**Test.** `cli::lasting_clients::a_commit_behind_any_refusal_is_no_repeat_of_a_frozen_fork_s`.

**A bug of the first fix.** An independent model tester showed that such a script could then never learn its commit's outcome, against the contract, since `--keep-going` cannot be given to a running script. The answer's field `earlier` now has that verdict. The line's own code stays `outcome_unknown`: `invalid_argument` would tell a driver that reads only codes that a block which won had lost.

**Cost.** A driver that writes to a frozen fork, and then wants its verdict, reads `earlier` or gives `--keep-going`. With that option the driver has read each refusal, and any commit with the same `roots` is a repeat.
