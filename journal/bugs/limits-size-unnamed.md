# A `[limits]` size that was too large was refused without its key's name

**Found by** an independent model tester of the tools.

**How it showed.** The server said that `limits` leaves no memory for readers, and pointed at the table's first line.

**Cause.** The check is of a sum. Near 2^64 that sum also overflowed.

**Fix.** The error names the largest of the five sizes that are set aside, and its line. The sum saturates.

**Test.** `a_size_that_leaves_no_memory_is_named` in `server/src/config/mod.rs`.

**Cost.** None.
