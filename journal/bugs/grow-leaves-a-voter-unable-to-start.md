# `grow` stopped a voter that then could not start

**Found by** an independent model tester of the spread base.

**How it showed.** One whole server had a pin, or waited for a larger batch of layers. Another, restarted with its new config, exited with "no majority of the copies has part-1 yet", at every try.

**Cause.** The holders folded no further than the least whole server had, while each whole server folded on by itself. `grow` compared nothing before it had one stopped.

**Fix.** A whole server reads from no holder, so its pins and batches need not hold them back: it permits the start of its window. In turn it folds no further than a majority of the copies of every part, while it hears from
such a majority (`Successors`). Its status has the counter `whole_base_is_spare`, from the same test that it will apply at its restart, and `grow` names a server only when that is 1. Because of the limit on folding, it stays 1 however long the operator takes.

**Wrong first ideas.** Keeping the permit at the server's own fold and only adding the limit stops both sides, since each waits for the other. Having `grow` compare the statuses' `folded` races under load: a holder's top always trails the parts that it has heard of.

**Test.** The store's `faults`, `spread::moves`: `a_whole_base_keeps_step_with_the_holders_whoever_has_a_pin`.

**Cost.** A whole server beside holders, unless it is an archive, prunes about a second later, and keeps layers for a pin on a server of the spread base.
