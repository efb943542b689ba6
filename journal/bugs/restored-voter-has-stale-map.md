# A server that was filled from a followed backup had another map

**Found by** an independent model tester. Rank 1.

**How it showed.** A voter's lost disk was filled by `restore` with its own config. Once it led, an acknowledged `copies=5` read 3 and holders deleted copies. The manual orders the same steps for a further archive.

**Cause.** [The restore skipped the map's entries](kept-holders-lose-logged-settings.md), so its state had the newest position with the map of the backup's copy.

**Fix.** A restore applies every entry as a server does. Where it must go beyond that, it marks the state, and a server of the old cluster refuses a marked state. That is so for a cut, for entries in doubt, for added revocations and for a map that keeps the holders.

**Wrong guess.** That the floor could simply follow the log too. A kept holder may be behind any later floor, and would then count as unusable. So a restore that keeps the holders puts the floor back.

**Those that 0.4.0 filled.** Nothing compared maps, so such a server stayed wrong, and would have given its map to any that copied from it. The digest that servers compare now has the map's version, and one that differs stops as diverged. That is tested only on the digest, by `applier::a_state_whose_map_has_missed_an_entry_agrees_with_no_other`.

**Test.** `cli::restoring_from_several::a_server_that_is_filled_from_a_followed_backup_has_the_clusters_map`.

**Cost.** None.
