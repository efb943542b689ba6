# A builder's commit still landed after a later block

**Found by** an independent model tester.

**How it showed.** The first request of `fork.commit()` stalled while another block was committed and unwound. The commit then landed.

**Cause.** The commit read the version itself, so that request could be the late one.

**Fix.** The adapter notes the cluster's next block number as it opens a fork. The commit is `stale_base` if any block has been committed since.

**Test.** `a fork does not commit after a later block has come and gone`.

**Cost.** One more request, beside each fork's opening.
