# A guess of a reader's write was confirmed

**Found by** an independent model tester, from a warning in the manual.

**How it showed.** A wallet with the role `reader` tried 16 nullifiers on a fork. Another reader sent the same write, and got `write_was_known`.

**Cause.** All readers were one audience, in the cache of writes and on the trails. The trails confirmed even one nullifier: the guesser's request did no work, which its reported times and the server's `fork_bytes` show.

**Fix.** Each identity is an audience of its own in both. A write becomes known to all only once a reader's fork has taken it along a published segment. [readers-secrets](../readers-secrets.md) has the options and the cost.

**Test.** `a_readers_write_is_known_to_others_only_if_…` and `a_reader_finds_no_work_of_another_reader_done` in the server's `digests.rs`. The first replaces the last two lines of `nobody_else_learns_what_a_committer_has_written`, which asserted the leak.
