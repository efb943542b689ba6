# Another program took the disks' room, reserves included, and a commit hung

**Found by** an independent model tester of hangs.

**How it showed.** A commit that was under way waited for 10 s, and gave `outcome_unknown`.

**Cause.** A server that ran short gave its whole reserve back to the file system, where anyone could take it.

**Fix.** The reserve stays held. A write that meets a full disk gets as much of it as it needs, and is made again at once. That is in `Disk`, so it serves the log, the layers, the chain and folds alike. A sync is never made again.

A block that was larger than the reserve could still be logged, lose its room, and leave no tip. So the [intake](known-6-lag-outage.md) now counts a voter only once it has reserved room for the block, and for up to 8 that it has yet to apply.
The leader asks for that in its probes. The voter holds it for 30 s, in at most half of its free room.

**Test.** `replica::room::the_reserve_sees_a_commit_through_when_another_program_takes_all_room`, `a_logged_block_larger_than_the_reserve_…` and `the_room_that_was_reserved_for_a_large_block_is_given_back`.
Real servers on tmpfs, whose room was taken once a block of 128,000 leaves was logged, kept their tip, and lost it before the fix.

**Cost.** A nearly full disk shows less free space than before, and so does any for 30 s after a large block or a burst. Such a block waits for two more probes. A file system that cannot set room aside has no such protection.

**What would not do.** Room kept in the log's file, as was suggested, lets the entry be logged and its layer not be written, which loses the tip too. A voter that refused entries for which it had no room could keep a new leader from committing its first.
