# A cluster restored on its old hosts ran without voters files

**Found by** an independent model tester who followed the manual.

**How it showed.** Each host still had the old cluster's voters file at the manual's path. All servers were ready, but no voter could be added, and voters that had run could be founded again.

**Cause.** Only the write [refused another cluster's file](two-clusters-share-a-voters-file.md), and it was tried again for ever while the voter voted.

**Fix.** `found` and `serve` make the same check first, and name the cure.

**Not chosen.** To refuse every voters file that cannot be written, which would stop a voter on a full disk.

**Test.** `cli::directories::owners::a_voter_does_not_write_over_another_clusters_voters_file`. It used to found and start such a voter, and wait for the write's refusal. It now demands that both are refused, and still that the file is unchanged.

**Cost.** A voter that has run like this does not start after the upgrade until the old file is moved aside.
