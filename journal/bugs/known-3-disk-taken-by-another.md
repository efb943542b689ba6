# Another program took the disks' room, reserves included, and a commit hung

**Found by** an independent model tester of hangs.

**How it showed.** A commit that was under way waited for 10 s, and gave `outcome_unknown`.

**Cause.** A server that ran short gave its whole reserve back to the file system, where anyone could take it.

**Fix.** The reserve stays held. A write that meets a full disk gets as much of it as it needs, and is made again at once. That is in `Disk`, so it serves the log, the layers, the chain and folds alike. A sync is never made again.

**Test.** `replica::room::the_reserve_sees_a_commit_through_when_another_program_takes_all_room`.

**Cost.** A nearly full disk shows less free space than before. A block that is larger than the reserve, and is taken in the 0.3 s before the leader hears that the room is gone, still gives `outcome_unknown`: only setting room aside
on a majority before each block would prevent that. That part stands, and
`a_logged_block_larger_than_the_reserve_leaves_the_tip_readable_when_the_room_is_taken` is expected to fail. Its twin with a small block passes.

**What would not do.** Room kept in the log's file, as was suggested, lets the entry be logged and its layer not be written, which loses the tip too.
