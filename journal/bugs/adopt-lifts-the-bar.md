# `adopt` let a program that is too old into a raised volume

**Found by** an independent model tester of the cluster's version.

**How it showed.** A data directory from before `finish-upgrade` had a `base/` or `layers/` from after it, as when only the system's disk is put back. The old program's `serve` and `verify` named the release that it needs. But its `adopt --volumes` succeeded, and wrote superblocks of the first version over the raised ones, so nothing barred that volume any more. The new program's `adopt` lowered them too.

A sibling: an archive that joined after the raise had a history at the first version, until its next start. No data was lost in either, since the second program of the tests has no new format on those volumes.

**Cause.** Each of these made a new superblock from nothing, and `adopt` never read the one that it replaced. The version only spread from the directory to its volumes at a start or a raise.

**Fix.** A volume's new superblock has the version of the one before or of its directory, whichever is later. Every form of `adopt` first refuses a directory with any volume that is barred to it. That had to be in this release, since it is the old program of the next upgrade. A volume's version never raises its directory's: it may be another cluster's, and the server would then tell its own of a raise that no log has.

**Test.** `forkwood/tests/cli/rolling.rs`: `each_volume_is_barred_by_itself_and_stays_so`, which `.ci/roll` runs.

**What stands.** A volume that has lost both its slots has no bar. A fork server's stamp then still stops an old `serve`, but an old `verify` may call the store corrupt. A holder has no stamp with the version, so it starts, and learns from its first heartbeat that it is too old.
