# Refused commits hand the reserve to a program that is filling the disk

It stands, with no test and no fix tried.

**Found by** an independent model tester of the reserve.

**How it shows.** Another program's file grows whenever there is room, and builders try once a second. They are rightly refused with `storage`. Within 30 s each voter's reserve is gone. `admin history` then succeeds and frees nothing, and later commands cannot be logged.

**Cause.** A commit's layer is staged before the leader has taken the block, and that write draws on the reserve like any other. When the file goes, the other program gets the room first.

**A way to fix it.** Staging only saves time, so it should never draw on a reserve. By reading, rivals' staged files can also use up the room that is reserved for a logged block. A voter also reports that room when it could reserve only part of it.
