# An archive with no room for a second base served none of its history

**Found by** an independent model tester of the core.

**How it showed.** An archive with 20 MB free fell behind the logs and copied the state. It then could not open its store, so every old block was `unavailable`.

**Cause.** An open archive had to have a growing span. After a gap that takes a copy of the base, and the store failed to open with it.

**Fix.** An archive that has spans may be open while none grows. It serves them, shows the fault, and folds nothing. Pruning lets a span grow as soon as there is room for a new
one, or a peer's layers have brought an old one up to the store.

**Test.** `without_room_for_another_span_it_serves_what_it_has_and_goes_on_later` in `crates/store/tests/faults/outlived_stores.rs`, with both ways out.

**Cost.** None. Reads by key in the old span need an index of its own, so on a disk with no room at all they fail until there is some.
