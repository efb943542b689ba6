# `run --data` deleted all under `base/` when `chain` was missing

**Found by** an independent model tester of the tools.

**How it showed.** With a wrong path, a script of one `tip` line deleted a stranger's `base/` and exited 0. A store that had lost only `chain` was replaced by
an empty one.

**Cause.** Creating looked only for `chain`, and the loader empties `base/`, since a creation that was cut short had to be repeatable and left no mark.

**Fix.** A creation writes `chain.new` first. Without that file, anything under a store's names is a refusal. A server's copy had the same fault, and follows
the same rule. See [what a directory is](../what-a-directory-is.md).

**Test.** `forkwood/tests/cli/directories.rs`: `no_store_is_made_over_a_strangers_files_or_a_store_that_has_lost_its_chain`.
`a_follower_that_has_lost_its_own_chain_file_copies_the_state` guards the other side.

**Cost.** What a killed creation of 0.2.0 left has no mark, and must be deleted by hand.
