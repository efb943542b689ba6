# A restore applied a repeated setting again

**Seen** by an independent model tester, in the code. A retried `admin set` can be in the log twice, with another between them. The old cluster ignored the repeat and a restore did not, so the new cluster had the older limit.

**Cause.** The restore took no entry for a repeat. That was harmless while it mattered only to the old cluster's members, but a restored cluster now keeps the limits.

**Fix.** A server and a restore ask the store in the same way. The test is in `survivors::tests`.

**Left open at first.** `restore --block N` takes the limits from the end of the log, which it reads with no store to ask.
It now asks the furthest source's store about the attempts before the log, and keeps a set of those within it. A setting that had been refused for good and landed late was applied in the same way, and is now ignored too.
The price is one more reading of a backup's log. Applying the whole log to a scratch copy would have used the servers' own rule, but hashes every block that the operator wants left out. The test is `a_restore_of_an_earlier_block_ignores_…`.
