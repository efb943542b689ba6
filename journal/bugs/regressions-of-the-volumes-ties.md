# Four faults in the fix of the volumes

**Found by** an independent model tester of [that fix](repeated-command-empties-a-mounted-volume.md). The first three were new with it.

| How it showed | Cause | Fix | Test, in `directories.rs` |
|---|---|---|---|
| After the manual's `mv layers archive/window`, the archive did not start | The tie, or a staged layer, passed for a stranger's file | One list of the names in `layers/` serves both checks | `an_archives_store_is_replaced_as_the_manual_says` |
| A server without `base/` made an empty one, and then refused that as not mounted | Tying makes both directories, and one with only a tie counted as a mount point | Only a bare one does, and a new one gets its name once it has its tie | `a_server_heals_without_its_volumes_and_with_a_base_that_has_only_its_tie` |
| A volume as `found` had left it was "another store's" | The first start replaced the random tie with the cluster's | `found` adds the cluster's, and no tie is taken away | `a_voter_heals_from_its_base_as_it_was_founded` |
| A server went on, stuck, when an empty volume was mounted above its directory | A path that led nowhere passed the check | It fails | `a_server_stops_when_its_path_leads_nowhere_any_more` |

**Cost.** A server whose directory is moved or deleted under it stops.
