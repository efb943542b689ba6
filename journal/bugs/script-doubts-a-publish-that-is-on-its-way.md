# A script's held-back publish was in doubt or refused, by chance

**Found by** `cli::scripts::nothing_is_published_behind_a_refused_change`, which failed once on an overloaded machine. Rank 3. No release had it.

**How it showed.** A script published, had a write refused, and published again. That line said `outcome_unknown` in place of `invalid_argument`.

**Cause.** Lines are pipelined, so the first publish could still be on its way, and [an unanswered publish counts as in doubt](script-denies-its-publish.md).

**Rule.** A publish that is held back first waits for the answers to the script's earlier publishes.
