# A deleted segment of the log still acknowledged blocks

**Found by** an independent model tester, beside [a related bug](deleted-file-still-counts.md), whose file has more.

**How it showed.** Each voter lost its open segment in turn. After a kill of all, they started at block 36 of 38.

**Cause.** Writes went through a descriptor, which outlives the name.

**Fix.** Every sync checks the segment's name, and puts it back first.

**Test.** `durable::log::tests::no_entry_is_acknowledged_…`.

**Cost.** Two `stat` calls for each sync.
