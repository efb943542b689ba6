# A builder with `prefer` told one server its keys

**Found by** an independent model tester, with the script `prefer-keeps-key-list`.

**How it showed.** After a Rust builder's `publish_keys`, only its preferred server had the list. Validators on the others took a second round trip, and uploaded a megabyte.

**Cause.** The client sent the list to the servers of its own best tier, and a preferred server is alone in that. Where the builder would go says nothing of where validators do.

**Fix.** The client sends the list to one server, which [passes it on](../round-trips.md).

**Test.** `round_trips::the_one_server_that_a_committer_reaches_…` in the server's tests.

**Cost.** A reader's list now stays on one server, where it went to 8. A reader cannot propose a block.
