# The voters file could lie inside the data directory

**Found by** an independent model tester that attacked the fix of [lone-voters-old-disk](lone-voters-old-disk.md).

**How it showed.** With `data_dir = "."` the file went back in time with a snapshot, and a second block 2 was acknowledged. The same config by its absolute path was refused, on a follower too.

**Cause.** The check compared the paths as they were written, for every role.

**Fix.** It compares them with links and dots resolved, and only for a voter (`ReplicaConfig::me`). It cannot know whether two directories share a volume.

**Test.** `replica::former_voters::only_a_voter_is_refused_a_voters_file_in_its_data_directory_however_it_is_spelled`. It fails without the fix.

**Cost.** A voter whose config lies in its data directory must set `voters_file`.
