# A drain was approved for the last server with some parts

**Found by** an independent model tester.

**How it showed.** During a migration from 0.3.0, with one server dead, the other two with the same parts were drained and stopped. Every write then failed, and `status` said that the fork servers keep the whole state.

**Cause.** The check counted only extents, of which the chain needs none until the base is spread.

**Fix.** It [counts the parts](new-leader-removes-last-parts.md) on the servers that are ready. `admin drain` asks for that check for a follower that is no holder too. `status` warns of a part with too few copies, and counts an extent as unreadable if neither holders nor parts have it. A retiring holder is let go at once only while the parts that answer are complete.

**Cost.** During a migration a drain asks every fork server for its status.

**Test.** `cli::migration::the_last_server_with_some_part_is_not_drained`.
