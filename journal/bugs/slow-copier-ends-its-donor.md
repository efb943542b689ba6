# A server that copied slowly made its donor abort

**Found by** an independent model tester, with the script `extremes/slow-copier-ends-its-donor`. The donor gained one mapping for each block, and ended with SIGABRT at block 65,629.

**Cause.** A session kept each folded layer mapped, within a budget of bytes only. The copier told the donor how far it had got only after a whole listing.

**Fix.** [All sessions together keep at most 8,192 mappings](../long-copies.md), and the largest ends past that. The copier reports after each 256 layers, and the donor lets go of the window's layers and orders as they are taken.

**Test.** `a_donor_keeps_only_so_many_mappings_for_a_copy_that_stands_still` in the store's `long_copies.rs`.
