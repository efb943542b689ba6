# What became of the tests of the strided base?

A test of a deleted mechanism may go only when each promise that it checked has a test on the new design. The old store decided for itself, so its tests covered
both deciding and doing. Now the planner decides, so one old test often has two heirs.

*Same* means the same name, seed and assertions. Paths are under the store's `tests/faults/extents/`, but `floor.rs` and `holders.rs` are the replica's, and `scenarios.rs` is the planner's.

## The store's `faults/spread*` and `dead_holder.rs`

| Old test | Heir |
|---|---|
| All of `spread/publishing.rs`, `spread/rounds.rs` and `dead_holder.rs` | Same, in files of those names |
| `an_index_that_is_older_newer_…` | Same, in `faults/keys.rs` |
| `every_key_shape_reads_true_…`, `padding_reads_true_…`, `a_lost_copy_stops_nothing_…`, `a_holder_that_hangs_…`, `damage_on_one_holder_…`, `another_holders_index_…` | Same, in `reads.rs` |
| `a_pin_that_was_passed_over_…`, `a_pin_that_is_in_order_…` | Same, in `pins.rs` |
| `a_pin_on_one_server_holds_back_the_others` | That name, in `floor.rs` |
| `blocks_are_refused_while_layers_pile_up_…` | The two `blocks_are_refused_…` in `fork_servers.rs` |
| `a_part_that_does_not_open_…` | `an_extent_that_does_not_open_…` in `moves.rs` |
| `a_rebuild_that_loses_its_donors_…` | `a_fetch_resumes_…` in `moves.rs` |
| `a_lost_holder_is_rebuilt_and_a_new_one_takes_over_…`, `a_part_moves_to_an_older_server_…` | `a_lost_holder_is_made_up_for_…` and `a_retired_holders_successor_answers_alone` in `holders.rs` |
| `holders_that_copy_the_state_keep_their_parts_…` | `a_holder_below_the_floor_keeps_each_old_copy_…` in `moves.rs`. Extents are no part of what a copy replaces |
| `a_part_that_a_copy_has_no_holder_for_is_reported` | The count of short extents in `scenarios.rs` and `holders.rs` |
| `new_holders_serve_a_pin_…`, `a_part_is_kept_while_its_taker_cannot_serve_a_pin` | `a_new_holder_serves_a_pin_…` in `pins.rs`. No taker is past a pin any more |
| `a_whole_base_keeps_step_…`, `a_holder_copies_from_no_whole_voter_that_has_folded_past_…`, `a_holder_copies_a_whole_base_only_from_a_voter` | `a_pin_shows_in_what_a_server_needs_…` in `fork_servers.rs`. Every whole base obeys the floor from the moment that it opens, so any is a donor |
| `whole_bases_keep_the_layers_that_their_first_holder_needs_…` | `a_whole_base_is_spread_under_load_…` in `holders.rs` |
| `a_whole_base_passes_over_holders_…`, `a_whole_base_passes_over_a_first_holder_…`, `holders_keep_a_laggards_layers_…` | `layers_are_overdue_past_the_budget_for_pins_or_the_spare_room` in `fork_servers.rs`, with `a_pin_holds_the_floor_until_it_is_overdue_…` and `a_fetch_that_outlasts_…` in `scenarios.rs` |
| `a_dead_archive_holds_back_no_fold` | That name, in `floor.rs` |
| `a_holder_turns_from_an_archive_…` | `a_fork_server_turns_from_an_archive_…` in `fork_servers.rs` |
| `a_holder_does_not_serve_the_parts_that_it_has_of_another_chain` | `an_extent_of_another_chain_…` in `moves.rs` |
| `a_holder_copies_the_state_and_its_parts_on_a_disk_…` | `a_holder_replaces_all_its_extents_on_a_disk_…` in `moves.rs` |
| `holders_keep_the_layers_that_a_new_server_needs_…`, and `…_whose_copy_hangs_…`, which was expected to fail | `a_new_servers_copy_is_waited_for_…` in `floor.rs` |
| `holders_pass_over_a_laggard_that_hangs_…`, `…_with_a_whole_base_and_a_full_disk` | `a_full_server_is_passed_over_…` in `floor.rs` |

## Elsewhere

| Old test | Heir |
|---|---|
| `model/spread_base.rs` | `model/extents.rs` |
| `drawn_pipelines_on_two_holders_and_a_follower` | Same, with a floor that rises at every step |
| `random_requests_are_answered_or_refused` | Same on a whole base, and `random_requests_to_a_holder_…` in `bad_disks.rs` |
| `a_whole_state_is_restored_as_shares_…` | `holders_and_a_fork_server_are_restored_…` in `moves.rs`, which now bounds each one's disk |
| `each_holder_of_a_spread_base_gets_the_roots_…` | `a_top_alone_gets_the_roots_…`. Every seeded holder of a test is verified against the chain |
| `a_broken_list_is_found_in_a_spread_base_…` | Same, since backups may still have parts |
| The replica's `a_full_server_of_a_spread_base_…` | `a_full_server_is_passed_over_…` in `floor.rs` |
| The server's three tests on a spread base, in `failover.rs` and `resume.rs` | Same, on servers with both roles |
| `a_holder_opens_though_it_has_no_room_to_record_its_parts` | None: nothing is recorded |
| `the_only_copy_of_parts_that_cannot_be_upgraded_…` | Same. The config is now left too, so the server does not start |
| The unit tests of `peer_table.rs`, `laggards.rs`, and of parts in `last_copies.rs` | The planner's `scenarios.rs` and `stale_news.rs` |
| `a_holder_whose_replies_are_late_recedes_…` | None: holders are [no longer ranked](migration.md#what-went-with-the-old-design) |
| The second half of its `a_joiner_with_settings_that_cannot_work_…` | None: no setting of a server names a cut |

## Promises that changed

One bound, the leader's deadline, budget and room for pins, replaces five rules. So these have no heir as strict:

| Was | Is |
|---|---|
| `holders_wait_for_a_slow_copy_beyond_the_budget` | A copy is waited for within the budget. That is the price of ending the copy that hangs. A fork server now copies no leaves |
| `a_pin_within_its_own_servers_budget_…` | The leader's budget counts too |
| A full server was passed over after half a lease | When the leader's budget, room or deadline is passed |
| A server that was left behind called its own tip `block_pruned` | It says `unavailable` until it has the floor |
| A pin on a whole base held back no holder | It does, until that base is dropped |

## What the port found

Two old safeguards had no counterpart.

- **Layers were kept for a laggard though the disk was short.** They are now overdue once they take more than is spare.
- **Commits were refused only if an extent's holders were silent.** With holders that answer but do not fold, or an extent that none has room for, layers could pile up to 32,768, and their keys are in memory. The limit is now twice the budget for pins.

## The second check

An independent model tester compared the tests above, and the fault tests on real processes, with their old forms. Three layouts had lost their test, and have it again:

| Lost | Restored as |
|---|---|
| A *voter* with a full disk is passed over and catches up. The heir had only a follower | `so_is_a_full_voter` in `floor.rs` |
| Servers with both roles are passed over under pauses and partitions | `faults::random_faults::servers_with_both_roles_that_the_floor_passes_…` |
| Such servers lose power together with a follower that holds nothing | `faults::power_cuts::and_every_follower_that_holds_no_part` |

The others are as strict, apart from the changed promises above, and from the seven layers that a floor which rises by batches may leave. `faults::growth` no longer runs `verify` itself, since its rig does.
