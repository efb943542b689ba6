# With syncs of 5 s on all voters, no server is ready (open)

**Found by** an independent model tester of the replica's fixes.

**How it showed.** Commits took 0.1 s, since only the stores' syncs were slow. But no server said that it was ready, not even a follower with a sound disk. It came with the rule for [disks that hang](commit-hangs-on-hung-disk.md).

**Cause.** From reading: a job of 4 s makes a server unready and no relay, whether or not any other is better off. Only the hand-over compares.

**Fix.** None has been tried, and it has no test.
