# A named voter that was only paused gave a lost block as the tip

**Found by** an independent model tester, in the [fix for a voter that restarts](overruled-server-gives-lost-tip.md).

**How it showed.** After a mistaken `admin lost`, the named voter woke and gave its dropped block as the tip for a second.

**Cause.** The leader looked only for the entry at which the voter's store was opened, which was from before the chains parted.

**Fix.** A voter also names its last entry, and the one before each leap that it has applied.

**Cost.** One more look into the leader's index for each round, and one for each leap since the voter's start.

**Tests.** `replica::gone_back::a_named_voter_that_never_stopped_gives_no_lost_tip` passes without the fix too, since a `debug_assert` in Raft's `has_log_id` stops such a voter first. So `a_voter_that_has_applied_true_entries_after_lost_ones_is_not_confirmed` applies the entries as a release build would, and then asks a leader. The tester's script passes on a release build, paused and cut off.
