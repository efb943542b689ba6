# The blocks of a span that did not open were called pruned

**Found by** an independent model tester.

**How it showed.** After one flipped bit in a span's manifest and a restart, the only archive said `block_pruned` of blocks that the log listed.

**Cause.** The inventory counted such a span as possibly there, but reads looked only at the open ones.

**Fix.** A block from that span's origin on, which no open span has, is `unavailable`.

**Test.** `cli::inventories::no_block_of_a_span_that_does_not_open_…`.

**Cost.** Where that span ends is not known, so a real gap behind it is `unavailable` too until the repair.
