# A restore failed if its archive was behind another survivor

**Found by** an independent model tester.

**How it showed.** `restore --from VOTER ARCHIVE --data` failed with "the copy lacks some of the blocks 0 to 30".

**Cause.** A history was copied only from spans, and an archive's newest blocks are in its window. A running archive moves them on, and a stopped one never does. The check also looked only at the largest history, and wanted blocks that a later rewind had dropped.

**Fix.** A copy into a stopped store asks for the window's layers too. The check covers every sound history, up to its last block that is still canonical.

**Test.** `cli::survivors::an_archive_that_is_behind_the_furthest_survivor_gives_the_blocks_of_its_window_too`.
