# Do the changed tests still check as much?

An independent model tester read each test that these commits changed or deleted, beside the promise that it had checked. No bug was planted for this.

| Commit | Test | Verdict |
|---|---|---|
| 378848bf | `a_fork_whose_stream_breaks_under_a_running_request_…` | **Weaker, and mended.** A strided read always needed the stopped holder. With extents that hangs on the dealing, and if the reads did not wait it would pass too. It now asserts that each read failed |
| | `the_only_copy_of_parts_that_cannot_be_upgraded_…` | As strict. No server runs on those parts any more. That a running one keeps them is the first half of `parts_that_cannot_be_upgraded_…` |
| | `a_holder_opens_though_it_has_no_room_to_record_its_parts`, deleted | Nothing is recorded now. That `verify` notices a missing part is still in `old_data.rs` |
| | The two in `failover.rs`, and `extents_come_from_a_whole_base_…` | The same assertions. Only shares are excused from folding to the floor, and `migrating.rs` checks that they stand still |
| | Unit tests of reports, laggards and parts | Their mechanisms are gone, and [each is listed](tests-of-the-strided-base.md) |
| 3a3a1cf2 | `a_restored_cluster_repeats_no_release` | As strict: a first map that kept the release would fail it |
| | `a_write_protected_backup_…`, `holders_that_stopped_…`, `cut_short.rs` | Exact shares for a range, one word of a message, and a helper that moved |
| 56efd403 | `the_window_moves_up_…` | As strict. It now waits for the refusal, but after a rewind that slipped through none would come |
| fa687d42 | `a_server_that_is_just_back_in_touch_…`, replaced | Its heir checks both halves on running servers: nothing is given up after a cut, and a stopped server's proposal is |
| 1d3e9b20 | `a_donor_that_restarts_behind_the_voters_…` | As strict. The paused donor carries the promise, since the restarted one would refuse for the revocations alone |
| | `a_voter_does_not_write_over_…` | The same assertions, with the file's owner stopped |
| ee4e8468 | `a_call_with_an_unknown_field_…`, `a_fork_on_a_server_that_cannot_apply_…` | Only the set-up changed |

That last commit also replaced unit tests without listing them:

| Old test | Heir |
|---|---|
| `a_machine_is_slow_only_if_it_loses_much_…` | `a_machine_is_slow_only_beside_most_others_…` |
| `one_stall_is_forgiven_and_a_slow_spell_is_remembered_for_minutes` | `one_stall_is_forgiven_…` and `each_relapse_lengthens_the_rest_…`. A first spell is now remembered for 12 s |
| `a_slow_server_turns_builders_away_…` | Both tests in `faults/slow_machines.rs` |
| `validators_gather_on_two_servers_…`, `the_next_server_of_its_copy_…` | `validators_gather_on_two_to_four_…`, and the same |
| The two `validators_leave_a_slow_server_…` | `validators_leave_slow_servers_unless_no_other_takes_clients`. They [no longer stay](slow-machines.md) when the rest are small |
| `more_servers_gather_when_those_fill_…` | None: the number no longer follows the load |
| `idle_and_guest_time_are_not_counted_as_run` | None: stolen time is not read |
