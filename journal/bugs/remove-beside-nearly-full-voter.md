# A removal counted a voter that had no room for blocks

**Found by** an independent model tester.

**How it showed.** One of three voters had 2 MiB free, and commits went on. `admin remove` of a sound one succeeded, and every later commit was refused with `storage`.

**Cause.** The removal asked whether the others could write, which a nearly full voter can, from its reserve. The leader takes a block only if a majority has room too. A drain had the same mistake.

**Fix.** [One rule](../whether-voters-can-go-on.md) judges both, and refuses a change that leaves room shorter than it is.

**Cost.** Beside a nearly full voter, another can only be replaced.

**Test.** `beside_a_nearly_full_voter_…` in `crates/replica/tests/cluster/quorum.rs`. `the_voters_of_a_full_cluster_…` shows that the cures are still allowed.

**What the first fix missed.** An independent model tester of it wrote three attacks, and a test showed each. A removal counted a voter that was drained and about to stop (`removal-ignores-drained-voter`). A leaver that could not call the leader seemed to add no room, though blocks went on by its room. And of two voters the only one with room could go, since one was missing both before and after. The tests are `a_removal_counts_a_draining_voter_…`, `a_voter_whose_room_is_needed_…` and `of_two_voters_…`.

**A sibling, `removal-counts-lagging-store`.** The same tester left a voter that had the log, but whose store was being copied or far behind. Blocks wait for a majority of the stores, so such a voter no longer counts if it is over 32 entries behind the leader's. Blocks wait from 8 behind, but that limit was not taken over, since under full load the slower of two sound voters is always past it. So one between the two still counted. It must now come within 8 entries of where the leader's store was when the check began, which a sound one soon does. The cost is up to 4 s for each try. A store that has just begun to hang, and is not yet that far behind, is like one that hangs just after the command. The tests are `a_removal_does_not_count_a_voter_whose_store_…`, of which the second had been expected to fail.
