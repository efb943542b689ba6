# Following `upgrade`'s advice stranded the only copy of a holder's parts

**Found by** an independent model tester of the tools.

**How it showed.** One damaged layer failed a holder's upgrade, which said to start the server. That copied a top of format 2 beside its parts of format 1. With
one copy, half of the base could then be read by neither release.

**Cause.** The advice and the copy asked only whether there were peers. A joining holder keeps its parts and fetches missing ones later.

**Fix.** With one copy the advice is to go back, and the server stops before it changes anything. With more, the copy must itself bring every part that is here
in format 1, so it cannot end while no peer has one. Otherwise all copies of a part could strand it, one after the other.

**Test.** `forkwood/tests/cli/old_data.rs`: `the_only_copy_of_parts_that_cannot_be_upgraded_is_left_for_the_old_release` and
`parts_that_cannot_be_upgraded_go_only_with_a_copy_that_has_them`.

**Cost.** Such a holder serves only once it has all its parts.

Converting old parts beside a new top was not built. They would have to be hashed against a chain that may have moved past them.
