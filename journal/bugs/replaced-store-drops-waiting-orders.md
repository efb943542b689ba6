# Replacing an archive's store lost the witnesses that waited for room

**Found by** an independent model tester.

**How it showed.** The history's volume had been full, so the newest orders were in `orders/`. The manual's steps deleted that.

**Cause.** The steps were older than that use of `orders/`, and a server refused an emptied directory that still had it.

**Fix.** The steps and the refusals keep `orders/`, and a server accepts it beside a history.

**Test.** `cli::directories::histories::witnesses_that_wait_for_room_in_the_history_outlive_the_store`, which fails on the program before the fix.

**Cost.** None.
