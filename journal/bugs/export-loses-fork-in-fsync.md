# `export` lost its fork while it synced a large file

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a sync of 65 s, `export` failed with `fork_not_found`, and deleted all that it had written.

**Cause.** Only its reads renewed the lease, and it wrote and synced on the same task.

**Fix.** The files are written off the task, beside a timer that renews the lease. Ctrl-C gets through meanwhile too.

**Test.** `forkwood/src/leaves/export.rs`: `the_block_stays_pinned_while_the_disk_stalls`, with a pipe for a file.

**Cost.** Four small requests a second.
