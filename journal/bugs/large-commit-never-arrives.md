# A block that took over 10 s to reach the leader was never committed

**Seen as** a test of the largest block that ran for ten minutes on a busy machine, with nothing in any log.

**Cause.** A server gave a submission 10 s, whatever its size, and then dropped the transfer. Each repeat began it again, so the commit stayed `outcome_unknown` for good.

**Fix.** The limit grows by the 0.5 s a MiB that a large entry already gets on the disks. The other way was to let the transfer outlive its caller, which would keep memory that no client is charged for.

**Test.** `faults::large_blocks::a_block_commits_that_takes_longer…`, which sends 32 MiB at 3 MB/s.
