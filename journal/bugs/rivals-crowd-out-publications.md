# One builder's rivals crowded out every later publication

**Found by** an independent model tester, beside [a related bug](third-publish-ends-the-first.md), whose file has more.

**How it showed.** On a server of 1 GiB the ninth publish succeeded, and published nothing. No release had this.

**Cause.** Our fix kept 16 rivals in the room that all publications share.

**Fix.** That fix was undone. Older rivals now have a room of their own.

**Test.** `one_publisher_s_rivals_take_neither_…` in `room.rs`.

**Cost.** That room, for 12 s.
