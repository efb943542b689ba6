# A fork that had won gave its block to a commit that named other roots

**Found by** two independent model testers (`won-fork-ignores-expected-roots`, `won-fork-passes-any-roots`). Rank 1.

**How it showed.** A commit was cancelled, and had won. The next named the roots that had been voted for, which the fork lacked, and succeeded.

**Cause.** The clients keep a fork's verdict and give it again. [We had known, and left it](script-reports-earlier-block.md).

**Fix.** Whatever header a commit is about to give is checked against the roots that this call named: on a fork, a replayable fork, a view, a closed Python object and a proposal's commit under the caller's own id. The refusal is `invalid_argument`, and names the block. A commit without roots, or with the true ones, still gets it.

The check is at the outermost layer. Inside, a replayable fork or a view would take the refusal for the attempt's verdict, and think that it had not won. For the same reason a server still answers the repeat of an attempt with that attempt's verdict, whatever roots the repeat has.

**Tests.** `whatever_has_won_gives_its_block_only_to_a_commit_that_names_its_roots`, in Rust, Python and TypeScript.
