# A restore onto servers with both roles did not say that it had no leaves

**Found by** an independent model tester.

**How it showed.** The old holders were left out of `--from`, and no host kept its extents. Every restore was "verified", and every extent was unreadable.

**Cause.** Only a server that just holds was refused for having none.

**Fix.** A server with both roles now says so, and what to do. It is not refused: a voter that has lost its disk must be founded while other hosts keep the extents, and no host can see the others.

**Test.** A step of `cli::restoring_holders::holders_keep_their_extents_under_new_ids_…`, which fails on the program before the fix.

**Cost.** None.
