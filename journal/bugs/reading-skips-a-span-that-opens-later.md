# An archive's reading skips what it opens later

**Found by** an independent model tester (`reading-skips-a-span-that-opens-later`), in the fix of [flipped-archive-is-ready](flipped-archive-is-ready.md). Rank 1. **It stands.**

**How it showed.** A bit of block 15 flipped on a stopped archive, and so did its span's manifest. The archive said that it had read its whole history, and was ready. Its twin was emptied, and block 15 was on no disk. A data directory that was put back from a snapshot does the same, in place of the manifest.

**Cause, by reading.** `scrub_archive` reads the spans that are held at that moment, up to their last blocks. It leaves out those that open after a repair, and blocks past the chain's tip, and counts as a whole reading all the same.

**The fix that is planned.** Each span keeps how far this process has read or written it, and only those blocks are sound for readiness. It was found too late to be tried.

**Test.** `readiness::an_archive_also_reads_a_span_that_it_opens_only_after_a_repair` is expected to fail.
