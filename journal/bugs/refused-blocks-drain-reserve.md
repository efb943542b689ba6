# Refused commits handed the reserve to a program that was filling the disk

**Found by** an independent model tester of the reserve.

**How it showed.** Another program's file grew whenever there was room, and builders tried once a second. They were rightly refused with `storage`. Within 30 s each voter's reserve was gone. `admin history` then succeeded and freed nothing, and later commands could not be logged.

**Cause.** A commit's layer is staged before the leader has taken the block, and that write drew on the reserve like any other. When the file went, the other program got the room first. It had three siblings.

- Rivals' staged files could use up the room that was reserved for a logged block.
- With no other program, one builder's refused blocks could fill its server's disk with staged files.
- A voter reported all the room that the leader had asked for as reserved, also when it had reserved a part, or the file system had refused.

**Fix.** A staged file gets no room from a reserve, and is written only while the volume has room to spare for all that are staged. A voter reports what it holds. It reserves all that a block needs if it has room for that block, where it stopped at half of its free room.
If the file system refuses, as under a quota, it reports no more room than it holds, and the commit gets `storage`.

**Test.** `replica::room::blocks_that_are_never_logged_…`, and the two in `replica/src/reserve.rs`. The refusal under a quota has none.

**Cost.** On a disk that is close to nearly full a layer is written after its commit is logged, which is slower. A file system that cannot set room aside at all has only the early refusals, as before.
