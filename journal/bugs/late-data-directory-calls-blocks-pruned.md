# An archive whose whole disk was late called its blocks pruned

**Found by** an independent model tester, from the manual's warning about empty mount points.

**How it showed.** The archive started on the empty mount point, copied the state and was ready. Its old blocks were `block_pruned`, which tells a client to give up, until the volume was mounted.

**Cause.** The server cannot tell a late disk from a new one, and answered as if it knew. [The log](../inventories.md) remembered the other history, but only removals and backups asked.

**Fix.** An archive tells its store what the log has of its other histories before it serves. A block that may be in one is `unavailable`, as it is while the archive is down, and the message names both cures. Nothing is lost meanwhile: the server stops at the mount, and catches up from the log.

**Not chosen.** To refuse the start. An archive with a new disk must be able to copy from its twin with no command.

**Test.** `cli::directories::histories::an_archive_whose_whole_disk_is_late_calls_none_of_its_blocks_pruned`, which fails on the program before the fix.

**Cost.** If the only history is lost for good, its blocks stay `unavailable` until that archive is replaced, which backups ask for too.
