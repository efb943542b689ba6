# A holder that could not fetch was ready once it was relieved

**Found by** an independent model tester, in the fix of [empty-holder-is-ready](empty-holder-is-ready.md). It was never released. Rank 2.

**How it showed.** A holder's new disk was full. After `dead_after_ms` its extents were assigned to a spare, and it said that it was ready, with 1 of 35 extents and 30 short of a copy.

**Cause.** A holder waited for its successors only if the map had counted it as serving those extents. This one had reported them lost first.

**Rule.** It also waits if an extent that it lacked is taken from it.

**A second find.** `status` shows a holder's last heartbeat, and `admin drain` returned before one had the mark. So a holder that was drained, stopped and emptied showed as ready for up to 5 s. The leader now notes the mark in the figures that it has.

**Tests.** `a_holder_that_is_relieved_of_what_it_could_not_fetch_waits_too` in `control/src/dues.rs`, and `cli::last_copies::a_holder_that_is_stopped_right_after_its_drain_is_not_shown_as_ready`.
