# A voter wrote over another cluster's voters file

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two clusters had their configs side by side. After a clean restart the first waited for an operator.

**Cause.** The default name had only the server's id, and a write replaced whatever was there.

**Fix.** The default name has a hash of the cluster's name. A write refuses to replace a sound file of another cluster, for configs that name the same path.

**Test.** `directories::voters_of_two_clusters_with_their_configs_side_by_side_keep_their_own_voters_files` and `a_voter_does_not_write_over_another_clusters_voters_file`.

**Cost.** A new cluster that is given an old one's explicit `voters_file` refuses changes of voters until that file is deleted. No release had the old name.
