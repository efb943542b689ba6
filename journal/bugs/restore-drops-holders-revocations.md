# `restore` dropped the revocations that only holders had

**Found by** an independent model tester. Rank 1.

**How it showed.** The surviving voter had stopped before a revocation, which the holders in `--from` had saved. With `--keep-authority`, the revoked client committed in the new cluster.

**Cause.** Only the stamps of stores were read.

**Fix.** The restored state also gets the revocations of every holder in `--from`.

**A bug of that fix.** Restoring a kept holder erased its list. Hosts that were restored after it got none, and so refused those from before it, as an independent model tester found (`kept-holders-forget-revocations`). A holder now keeps the list of each cluster that it has served.

**Still so.** A kept holder that is not named in `--from` adds none. Founders must agree, and only its own host can read it.

**Tests.** In `cli::restoring_from_several`: `a_revocation_that_only_a_holder_has_is_kept` and `a_kept_holder_that_is_restored_first_still_gives_its_revocations`.

**Cost.** A holder in `--from` that cannot be opened is now refused even if its leaves are not needed.

## Its test failed once

`a_revocation_that_only_a_holder_has_is_kept` failed at a load of 127. It waited until any file in `extents/` had the name, which the draft of the holder's file has while it is being synced, and a holder stops at once. It now waits for the file itself. That cause is from reading.
