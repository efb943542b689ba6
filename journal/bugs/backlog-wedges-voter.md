# A voter that restarted with a backlog, under another leader, never caught up

**Found by** an independent model tester of the replication.

**How it showed.** A voter was killed while 256 MiB behind its own log, and the leadership moved. After its restart it stayed at the same block for good, and logged nothing.

**Cause.** A voter takes no more entries while too many are committed and unapplied, and it counted by the *leader's* commit index. After a restart its own Raft knows only the store's position to be
committed, and learns more only from an append that matches. A new leader's first matching appends all carry entries. So the voter waited to apply, and Raft waited for the append.

**Fix.** It counts only what its own Raft knows to be committed, which it is sure to apply without help. Passing the request on without its entries would have acknowledged entries that were not logged.

**Test.** `replica::disks::a_voter_that_restarts_with_a_backlog_catches_up_under_another_leader`, with a small limit. It hung before the fix.

**Cost.** None.
