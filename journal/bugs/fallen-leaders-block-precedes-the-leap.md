# A fallen leader's block takes a lost one's number

**Found by** an independent model tester.

**How it showed.** A leader fell with one block that only it had logged. The others gave that number to another block, and then one died and one was put back. After `admin lost`, the first block got the same number.

**Cause.** The numbers [leap](../leaping-numbers.md) at the next leader's first entry, and older entries are committed before it.

**It stands.** After a plain power cut, the same log holds a block that may have been acknowledged under that number, so it cannot be renumbered. No other fix has been tried.

**Test.** `replica::gone_back::a_fallen_leaders_block_does_not_take_a_lost_ones_number` is expected to fail.
