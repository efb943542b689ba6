# An archive's reading skips what it opens later

**Found by** an independent model tester (`reading-skips-a-span-that-opens-later`), in the fix of [flipped-archive-is-ready](flipped-archive-is-ready.md). Rank 1.

**How it showed.** A bit of block 15 flipped on a stopped archive, and so did its span's manifest. The archive said that it had read its whole history, and was ready. Its twin was emptied, and block 15 was on no disk. A data directory that was put back from a snapshot does the same, in place of the manifest.

**Cause.** One flag said that everything had been read. The pass that set it covered only what counted at that moment, and more came to count behind it:

| What came later | When |
|---|---|
| A span | It opened after a repair, or its first block became final |
| A span's blocks | The chain of a data directory that was put back reached them |
| Orders of writes | The same, or another program added the file |
| A holder's extent | It was aside at the start, or its fetch went on from an earlier run's pieces |

The last two were found by looking for the same mistake.

**Fix.** Each thing that was found on the disk keeps its own mark until this process has read it: a span how far, a directory of orders which files, and an extent which stripes. Readiness, drains and removals ask the marks, and the reading goes on for as long as the process does. [The rule](../what-will-last.md#what-has-been-read) has the options.

**Tests.** Each of these failed without the fix:

- `cli::readiness::an_archive_also_reads_a_span_that_it_opens_only_after_a_repair`
- `cli::readiness::an_archive_also_reads_the_blocks_that_are_ahead_of_its_data_directory`
- `cli::readiness::a_holder_also_reads_the_extents_that_it_serves_only_later`. Its first form damaged a leaf, and passed without the fix, since indexing the extent met the damage. It damages a node. So no lost leaf of a holder was shown.
- The store's `orders::an_order_that_turns_up_after_the_reading_lasts_only_once_it_is_read`

The tester's script holds with each of its four triggers.
