# On a fast chain, a holder's fetch began again and again

**Found by** `faults::growth`, in its first run on holders.

**How it showed.** A whole base of 20 extents was not spread after two minutes. Each holder fetched the same extents many times, and gave each up with "the layer after N is gone". A refill takes the same path.

**Cause.** A fetch began at the `drop_to` of its orders, and pulled its first slice only when the floor next moved, which is when those layers go. The planner waits for a taker only from its next heartbeat on.
So the race was lost whenever the floor rose about once a second, as it does with five blocks a second or with overdue pins. The store's tests always let a taker follow before layers went.

**Fix.** A fetch pulls the slices up to `fold_to` before its first piece. If their layers have gone already, it begins at `fold_to`. Beside whole bases, `drop_to` no longer rises in the same entry as `fold_to`, which leaves a new holder the time to report.

**Not taken.** Always beginning at `fold_to` is simpler. But the last donor may never get there, if its disk is full.

**Tests.** `faults::growth`, and `a_fetch_ends_though_its_first_layers_go_just_before_or_after_it_begins` in the store's `faults/extents/moves.rs`.
