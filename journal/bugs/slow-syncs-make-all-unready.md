# With syncs of 5 s on all voters, no server was ready

**Found by** an independent model tester of the replica's fixes.

**How it showed.** Commits took 0.1 s, since only the stores' syncs were slow. But no server said that it was ready, not even a follower with a sound disk. It came with the rule for [disks that hang](commit-hangs-on-hung-disk.md).

**Cause.** Any job of 4 s made a server unready and no relay, even the store's sync, for which no entry waits.

**Fix.** Readiness and relaying go by the log's writes and the entries alone. A slow sync still shows in the status, and still counts for who may lead and for a change of voters.

**Test.** `replica::hangs::servers_stay_ready_while_only_the_syncs_of_the_voters_stores_are_slow`.

**Cost.** A server whose sync never ends stays ready until an entry waits for its disk.

**Considered.** Comparing with the other voters, as the hand-over does. It would matter only for logs that all take 4 s to sync, and a commit then all but runs out of its 10 s.
