# A removal let the only history go

**Found by** an independent model tester.

**How it showed.** `admin remove` of the only archive succeeded without `--drop-history` in two cases. In one the archive had started while its data directory was not mounted, and had joined as a new one. In the other it had been made a voter, and still served every block.

**Cause.** The check took an archive's word for what it had, so one that answered was protected less than a silent one. And it asked only followers, since a voter's config cannot begin an archive. But a history goes on whatever the config says.

**Fix.** An archive puts its oldest block in the log before it is ready, and within a second of getting older ones. One that no longer shows that block is taken to have all from there on. The check covers every member that the log calls an archive.

**Not chosen.** To treat every archive like a silent one needs no state. But a cluster whose history began after block 0 could then replace an archive only with `--drop-history`, which checks nothing.

**Tests.** `cli::last_copies::an_archive_that_runs_without_its_volume_…` and `…_has_become_a_voter_…`.

**What stands.** Only the oldest block is logged. An emptied archive that has copied that block from one with a gap is believed again.
