# One lost order took all older witnesses with it

**Rank 1. Fixed.** Found by an independent model tester, from reading.

**How it showed.** The only archive had a flipped bit in the order of block 30's writes. A second archive was added, and `admin remove` let the first go. Blocks 1 to 29 then had no witness either, though their orders had been sound. Without the flipped bit they kept theirs.

**Cause.** An archive gathered orders back from the tip, and took the first block of which nobody had one for the end of an upgraded chain's past. It then vouched for having all.

| Option | Against |
|---|---|
| Ask for every block down to the genesis | An upgraded chain would ask every peer for each old block, every hour |
| Stop at the archive's own first block | A new archive gets its older blocks later |
| **At the first gap, ask each peer for its oldest order, and go on to that** | One listing of a directory on each peer |

**Test.** `cli::witnesses::a_new_archive_gets_the_orders_before_one_that_is_lost`.

**A hung disk did the same** for a few commits. Once [its reads had a deadline](requests-wait-for-hung-reads.md), an archive told its peers that it lacked an order which it could not read. That is just when an operator would replace it. It now says `unavailable`, as `calls_about_old_blocks_whose_reads_hang_…` checks.
