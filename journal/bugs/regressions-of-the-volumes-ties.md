# Six faults in the fix of the volumes

**Found by** an independent model tester of [that fix](repeated-command-empties-a-mounted-volume.md). The first four were new with it.

| How it showed | Cause | Fix | Test, in `directories.rs` |
|---|---|---|---|
| After the manual's `mv layers archive/window`, the archive did not start | The tie, or a staged layer, passed for a stranger's file | One list of the names in `layers/` serves both checks | `an_archives_store_is_replaced_after_all_of_layers_is_moved_to_its_window` |
| A server without `base/` made an empty one, and then refused that as not mounted | Tying makes both directories, and one with only a tie counted as a mount point | Only a bare one does, and a new one gets its name once it has its tie | `a_server_heals_without_its_volumes_and_with_a_base_that_has_only_its_tie` |
| A volume as `found` had left it was "another store's" | The first start replaced the random tie with the cluster's | `found` adds the cluster's, and no tie is taken away | `a_voter_heals_from_its_base_as_it_was_founded` |
| A holder of 0.2.0 with a full disk did not start | It had no room to record its parts | It goes on with no record, as before | `a_holder_opens_though_it_has_no_room_to_record_its_parts` |
| An emptied archive ran on when `archive/` was mounted late | Only the top directory was watched | So is each volume that is there at the start | `a_new_archive_stops_when_a_volume_is_mounted_on_its_history_and_takes_both_parts_together` |
| A server went on, stuck, when an empty volume was mounted above its directory | A path that led nowhere passed the check | It fails | `a_server_stops_when_its_path_leads_nowhere_any_more` |

**Cost.** A server whose directory is moved or deleted under it stops. The blocks that an emptied archive took before a late mount have [their own account](late-archive-volume.md).
