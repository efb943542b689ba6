# An archive with a full history served nothing after a copy

**Found by** an independent model tester.

**How it showed.** Its history's volume was full, and it fell behind the logs. It then answered `unavailable` at every block until there was room.

**Cause.** A copy deletes the old `chain`, and then copies the old layers into the history, which had already refused them.

**Fix.** A layer that the history refuses is renamed into `layers/window/`, which takes no room there. The archive reads both places.

**Not chosen.** To copy the layers first. The store is closed for the whole copy, so it would serve nothing either.

**Test.** `outlived_stores::a_copy_of_the_state_needs_no_room_in_the_history_and_still_costs_no_block`, in the store, which fails without the fix.

**Cost.** Those layers take the store's disk until the history has room.
