# When a reader's old fork ended, commits stopped until its layers were folded

**Found by** an independent model tester of hangs, with no fault.

**How it showed.** A reader kept a fork of block 0 for 90 s of commits and closed it. No block came for 11 s. After 35,000 blocks it was 33 s.

**Cause.** A commit waited until at most 64 layers were due, and a pin's layers all fall due at once.

**Fix.** While folding is behind, each commit owes two folded layers, and waits only once 128 are owed (`store/pruning/pace.rs`). So the backlog shrinks, and a commit waits for one step of folding at most. The rule knows nothing of pins,
and so also covers a pin on another server, a shorter window and a restart. A step now takes the top of the trees as far as the parts, where it took it 16 layers of 128.

**Test.** `a_commit_waits_for_its_share_of_folding_…` in the store's `faults/pacing.rs`.

**Cost.** Up to 64 more layers may wait on a disk that is too slow. Until a backlog is gone, commits run at no more than half the speed of folding.

**Considered.** Excusing the layers that were pinned. Pins that follow each other could then grow the backlog without bound.
