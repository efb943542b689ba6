# Nearly full disks took a block that they could not apply

**Found by** an independent model tester of the replication.

**How it showed.** Three voters had 14 MiB free. A block of 128,000 leaves was committed, no voter could write its layer, and none gave the tip or took `admin history`.

**Cause.** Room was a yes or no, judged by the average layer. The size of the block in hand played no part.

**Fix.** Each voter reports its room in bytes, with how much it had applied when it measured. A commit comes with the size of its layer, which its server has just proved. The [intake](known-6-lag-outage.md) wants room on a majority
for the entry and twice the layer, since the base grows before a layer is deleted, and for the blocks that are on their way. A refusal rests only on answers that were asked for after the commit came.

**Test.** `replica::room::a_block_that_does_not_fit_is_refused_and_a_smaller_one_is_not`.

**Cost.** A tight disk refuses a block that might just have fitted. A commit on a disk that refuses writes is refused after 2 s, and no longer at once.

**What failed.** The first version refused on the last answers at hand, so a commit just after room was made got `storage`. A layer's size cannot be guessed from its entry: it is 1 to 50 times as large.
