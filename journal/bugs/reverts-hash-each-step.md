# A run of reverts hashed at each step

**Found by** an independent model tester, with the script `reverts-hash-each-step`.

**How it showed.** A builder wrote 8,000 transactions, each behind a checkpoint, and asked for the roots. That cost its server 0.4 s of CPU. Reverting 4,000 of them then cost 24 s.

**Cause.** A revert [made its checkpoint's hashes](../trails.md) from the later ones, so that the next try would not hash the whole block again. That sorts all the fork's changes, and the next revert threw the result away.

**Fix.** A revert only keeps the later hashes. They are used at the first operation that is neither a revert nor a keep, or at the commit. Nobody is charged for them meanwhile, so they are also used once they cover an eighth more changes than the fork has. Reverting half of a block therefore hashes about six times.
The script's reverts now cost 0.27 s, beside 0.48 s for building, in one run of a test build on a busy machine.

**Test.** `a_run_of_reverts_hashes_only_a_few_…` in the store's `fork/mod.rs`. Before the fix all of its 500 reverts hashed.

**Considered.** Joining the reverts of one request, which does nothing for a client that waits for each. Keeping the reverted cursors and charging for them, with which a client whose share is full could not make room by reverting.

**Still so.** A read between two such reverts ends the run, and so costs one step's hashing.
