# A script's commit reported the block before it

**Found by** an independent model tester.

**How it showed.** A commit ended `outcome_unknown`. The next block's `fork` of that name and its writes were refused, and its `commit` answered with the first block.

**Cause.** Any commit of a frozen fork passed for the repeat.

**Fix.** One with other `roots` is `invalid_argument`. After a refused `fork` of that name, any other is `outcome_unknown`, which is true whichever block was meant. `--keep-going` lets a driver repeat it all the same.

**Left as it is.** In the clients, a fork that has won gives its block to any later commit, whatever roots that names. A fork has one verdict, and no name that passes to another. [That was later fixed too](won-fork-ignores-expected-roots.md).

**Test.** `a_frozen_fork_s_block_does_not_pass_for_the_next_one_of_its_name`.

**Cost.** Such a script commits nothing more under that name until it closes the fork.
