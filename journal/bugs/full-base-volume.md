# A `base/` or `layers/` on a volume of its own filled unnoticed

**Found by** an independent model tester of the replication.

**How it showed.** A block was logged that no voter could apply. The tip was `unavailable`, and `admin history` gave `outcome_unknown`.

**Cause.** Only the data directory's file system was measured, and only it had a reserve.

**Fix.** Each file system under the data directory, `base/`, `layers/`, `raft/` and an archive's `archive/` is measured and has a reserve. A voter reports the room of the fullest.

**Test.** `replica::room::each_volume_must_have_room`.

**Cost.** A reserve of 4 to 256 MiB on each volume.
