# The log took an entry that left a hole

**Found by** reading, by an independent model tester. Nothing is known to have made one.

**Cause.** Only opening the log looked for holes. An append that made one would have been acknowledged, and the whole log set aside as damaged at the next start.

**Fix.** The append fails before it writes, and Raft starts again. That matters more since `admin lost` [can shorten a log](../chosen-entries.md) while its tail is being copied. An empty log still takes any first entry, which openraft's own suite demands.

**Cost.** None.

**Test.** `an_entry_that_would_leave_a_hole_is_refused` in the replica's `durable/log/tests.rs`.
