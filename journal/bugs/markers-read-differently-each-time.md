# Old markers gave another disk id at each reading

**Found by** an independent model tester. It came with [the superblock](../superblock.md), and no release has it.

**How it showed.** A follower that had copied its state under 0.5.0 did not start on a full disk after the upgrade, though 0.5.0 did. Without its file `server-of-*` it called its own `base/` another store's.

**Cause.** Such a server has no random tie, so the translation drew an id, once for the directory and once for each volume. They differed, and so had to be written before the store could open.

**Rule.** Markers that tie volumes always amount to the same superblock. The id is then the hash of the server's tie, which also names the server.

**Test.** `old_data::markers::a_server_that_had_copied_its_state_needs_neither_room_nor_all_its_markers`.
