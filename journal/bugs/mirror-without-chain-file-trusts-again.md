# A mirror that loses one file silently takes a new state on trust

**Found by** an independent model tester, on c0a5318a. **It stands, and has no test in the project.** This is the tester's note.
**Rank 3** (1 if a skipped proof counts as a security hole). Takes one disk fault: `data/chain` goes missing. The cluster here was honest, so no false root was shown.

**Promise.** MI3, and operating.md: only the first copy rests on the cluster's word; a mirror that cannot prove its way on exits, until its owner moves the directory aside.

**What came.** With no archive and a purged log, it had proved 10 blocks. It logged only INFO "copied the state", and served block 750. 2 of 2. With the file kept, or emptied, it exits as documented. Its owner never learns to compare roots again.

**Cause (read).** `Store::exists` is false, so `replace_store` skips its `may_replace` test, and `is_on_trust` is true since `shut != Sound`. Yet the base, layers, orders, receipts and chain index are all there.

**Rule.** Copy on trust only into a directory with no sign that a mirror was ever ready on it.
