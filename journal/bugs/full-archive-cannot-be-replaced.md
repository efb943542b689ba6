# An archive with a full history could not be replaced

**Found by** an independent model tester. Rank 3.

**How it showed.** A new archive never got the blocks that waited for room on the old one, so `admin remove` was refused for good.

**Cause.** Only backups and restores asked a donor for layers beyond its spans.

**Fix.** Every copy does.

**Cost.** While a gap is open, one more request a second to each archive.

**Test.** `past_blocks::it_lends_the_blocks_that_wait_for_room_to_its_successor`.
