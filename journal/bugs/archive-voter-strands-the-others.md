# A voter with a history could fill neither holders nor other voters

**Found by** reading, and shown by an independent model tester, also as `holders-exit-beside-archive-voters`. Rank 2.

**How it showed.** In a spread cluster, two voters had to copy the state, and the third was refused as a donor for good. If every voter had a history, holders fetched nothing, and exited at their first failed heartbeat.

**Cause.** Such a voter counted for the majority that keeps the layers, but was treated as an archive everywhere else, and folded past the floor.

**Fix.** Whoever votes is a fork server. It obeys the floor, cuts slices, and lends its state once it has the floor's layers. It keeps its base, which its history needs.

**Not chosen.** To refuse it as a voter would not help the clusters that have one.

**Cost.** It keeps layers for as long as the other voters, and the floor waits for it as for them. One that has just been promoted lends no state until the floor has reached its fold.

**Test.** `cli::archive::an_archive_that_is_the_only_voter_fills_holders_and_new_servers`.

**A sibling.** `export --data` or `run --data` on such a stopped voter still folded past the floor. They now fold no cluster's state, and that test ends by showing it.
