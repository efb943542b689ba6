# A removal counted a voter that had no room for blocks

**Found by** an independent model tester.

**How it showed.** One of three voters had 2 MiB free, and commits went on. `admin remove` of a sound one succeeded, and every later commit was refused with `storage`.

**Cause.** The removal asked whether the others could write, which a nearly full voter can, from its reserve. The leader takes a block only if a majority has room too. A drain had the same mistake.

**Fix.** [One rule](../whether-voters-can-go-on.md) judges both, and refuses a change that leaves room shorter than it is.

**Cost.** Beside a nearly full voter, another can only be replaced.

**Test.** `beside_a_nearly_full_voter_…` in `crates/replica/tests/cluster/quorum.rs`. `the_voters_of_a_full_cluster_…` shows that the cures are still allowed.
