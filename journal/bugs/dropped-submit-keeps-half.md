# A Rust replayable fork kept half of a dropped `submit`

**Found by** an independent model tester of the clients.

**How it showed.** After a `Match`, a `submit` of 310 notes timed out. After `rebuild()` and the same call, the block had 320.

**Cause.** Such a fork cuts a call into several round trips, and recorded each as it was answered.

**Fix.** Each change starts by marking the record. If the call turns out to have been dropped, the record goes back to the mark.

**What else was considered.** To record only at the call's end would leave a rebuild between two of its round trips without the first.

**Test.** `a_rebuild_has_no_part_of_a_call_that_was_dropped_between_its_round_trips` in `crates/server/tests/server/digests.rs`.

**Cost.** After a dropped call the fork uploads its writes until it is given another `Match`.
