# A restore dropped a limit that only a gathered source had

**Found by** reading, and shown by an independent model tester.

**How it showed.** A state that `restore --block` had cut was named beside a further source, which was older than an `admin set`. The limit was back at its default, though `restore` said that it was kept.

**Cause.** Limits came from the furthest source. A cut state has later limits than its position shows.

**Fix.** It records the entry that its limits and settings are of, and the latest win.

Two siblings were only read:

- Of two sources at one position, the first that was named won. If that had renumbered blocks which the other had applied, acknowledged blocks got other numbers. The other now wins. Other ties still go by order: they give the same chain, and founders that differ refuse each other.
- A rewind or finalization that was only in a log was applied with no word. `restore` now names each.

**Cost.** None.

**Tests.** In `durable::survivors::tests`: `a_cut_state_gives_its_later_limits_…`, `a_state_that_has_applied_a_block_goes_before_…` and `the_newest_log_is_applied_…`.
