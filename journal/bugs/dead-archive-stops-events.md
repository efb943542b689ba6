# Events wait for a dead archive at a block that no archive has

**Found by** an independent model tester.

**How it showed.** A stream with changes lagged behind a reorg, and each call was `unavailable` while the archive was down.

**Cause.** The client asks whether a block was dropped only after `block_pruned`, which the archive's failure replaces.

**It stands.** It should ask before it tries an archive. Its test in Python's `test_known_issues.py` is expected to fail.
