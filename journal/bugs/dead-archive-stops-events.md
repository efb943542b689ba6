# Events wait for a dead archive at a block that no archive has

**Found by** an independent model tester.

**How it showed.** A stream with changes lagged behind a reorg, and each call was `unavailable` while the archive was down.

**Cause.** The client asks whether a block was dropped only after `block_pruned`, which the archive's failure replaces.

**Fix.** The Rust and TypeScript streams ask that before they try an archive.

**Cost.** One more small call for each block whose changes come from an archive.

**Tests.** `test_events_pass_a_dropped_block_while_the_archive_is_down` in Python, and its namesake in TypeScript.
