# The cursor of a lost event resumes

**Found by** an independent model tester.

**How it showed.** After a mistaken `admin lost`, an indexer's cursor resumed with no rewind, and three new blocks were left out.

**Cause.** Block numbers [leap](../leaping-numbers.md), and cursors do not.

**It stands.** A fix would hash the series of the event's time into the cursor's tag. No attempt has been made yet.

**Test.** `replica::gone_back::the_cursor_of_a_lost_event_is_refused` is expected to fail.
