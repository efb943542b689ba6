# A running archive made up a superblock

**Found by** an independent model tester (`update-invents-a-superblock`).

**How it showed.** Both slots of a running archive's history were deleted, with its oldest witnesses. Within a second it had written a blank superblock, and `status` and `verify` called it sound.

**Cause.** Each change read the superblock from the disk, and took a missing one for a blank one. The scrub then preferred that to the one in its memory.

**Fix.** Whoever has locked a directory has its superblocks in memory, and every read and change in that process goes by those. No change makes one for a volume. See [the rule](../only-an-operator-ends-a-history.md).

**A sibling.** A history that lost both slots while its server was stopped passed for one from before release 0.5.0, which had none. The data directory now records that its history has got one, and refuses it without, until `adopt --volumes`.

**Test.** `directories::superblocks::the_owner_of_a_directory_makes_up_none_for_one_that_is_lost` and `a_history_that_has_lost_both_slots_is_not_taken_for_one_that_never_had_any`.
