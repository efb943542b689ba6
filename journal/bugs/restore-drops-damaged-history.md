# `restore` left out a damaged span of the history

**Found by** an independent model tester of the tools.

**How it showed.** With a bit flipped in a manifest of the earlier of two spans, `restore` said "verified", and the blocks before the gap were missing.

**Cause.** A span that does not open is set aside and not offered, which suits a server that heals later. `restore` never looked at the fault, or at what it had
got.

**Fix.** It fails on a fault of the history, and at the end compares the restored ranges with the backup's. `backup` makes the same comparison with its donor's.
A restore for a server that is no archive does not need the history, and still works: in a disaster the voters come first.

**Test.** `forkwood/tests/cli/backup.rs`: `a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out`.

**Cost.** None.
