# A backup followed a cluster that had been founded again

**Seen** by an independent model tester. A test cluster was wiped, voters file and all, and founded again from the same files, while `backup --follow` ran as a service. The backup stayed "current" with none of the new blocks.
Once the new log had outgrown its own, it appended the new entries to the old ones. `verify` called that log unbroken, and `restore` failed on it.

**Cause.** The founding digest has no random part, so only the cluster's name told the two apart. A voter whose log ended before the backup's took that for having no news.

**Fix.** Each request names the backup's newest block with its roots. A voter refuses it if its own chain has another, or if the confirmed log is shorter than the backup's. The test is in `cli::followed_backup`.
