# Are the changed tests of 0.5.0 as strict?

Independent model testers, who wrote none of the changes, read each change of a fault test, a checker or a planted bug since 0.4.0. All that are not below were judged as strict or stricter. Among those are the checker's handling of leaps, the audit, the planner's simulation's count of removed holders, and the two planted bugs that were refitted.

| Test | Verdict | What we did |
|---|---|---|
| The planted bug `retry-applied-twice` | It planted nothing, already in 0.4.0. `patch` put its line between two match arms | Refitted. The lint now allows no fuzz |
| `faults::large_blocks`, the largest block | Looser. It allows one hand-over by a leader that reports itself slow, before the block is on the links | Kept, [for this reason](bugs/large-block-deposes-leader.md) |
| The planner's `random_faults` | A little looser. It adds holders while uneven zones are warned of, so a planner that warns and fails to use its room is rescued | Kept |
| `chaos`, on errors | Looser. A publish's `outcome_unknown` is excused wherever `fork_not_found` is. Nothing checks that a refused publish published nothing | Kept, since that is now the documented answer |
| `chaos`, its load | Narrower. No squash goes without roots, no removed server returns as it was, and plain forks bypass the guard on publishes | Kept, since the first two are now refused |
| The clients' conformance runs, and `chaos`'s model | Narrower. The first use unchecked batch inserts, and the second has no misaligned batch's path left to compare | Kept. The store's model compares the default's paths |
| `lobby::stalled_handshakes_of_one_address_do_not_fill_the_lobby` | Looser in time. A stalled handshake may be turned out at any time within its 10 s, where it was after 1 s | Kept, since that timer is gone |
| `inventories::a_history_that_comes_back_…` | It no longer tested its case, since the history now outlives the directory that it moved | It moves both |
| `old_data::an_archive_that_the_log_has_never_listed_…` | It lost an assertion, with the behaviour | That is now a test which is expected to fail |
| `late_mounts::a_server_that_started_on_an_empty_mount_point_…` | As strict, but only for a history inside the data directory. The tester ran the other layout, which held | Kept |
| The scripts of full-archive-loses-witnesses and restore-overwrites-kept-history | They move `archive` without the history, and stop in their set-up | The tester's copies, which move both, pass |
| `operating_holders::a_removal_needs_room_outlasts_its_command_…` | It no longer repeated an interrupted removal | It interrupts once more |
| `gone_back::a_fallen_leaders_block_…` | Narrower. It waits for the leader's lease to end | [The rest stands](bugs/fallen-leaders-block-precedes-the-leap.md) |
| Three tests of Aztec builders that lose | Expected to fail again | [Their fix was undone](bugs/losing-builder-still-halts-all.md) |
| `held_heads::an_operators_rewind_lowers_…` | Narrower. It no longer shows that another's hold at the target stays | Kept |
| `small_server::a_committer_whose_share_is_full_…` | A little narrower. The refused publish has a secret ancestor | Kept, since one without is no longer refused |
| The Raft model's `grants` | Narrower than the code. It waives a newcomer's log only for a candidate that counts it as a voter | Kept. Candidates ask and count no others |
| `chaos`, on events | A little looser. It compares cursors by their count, and checks the mark only of a commit's | Kept |

## Builders that concede, and a restarted holder

| Test | Change |
|---|---|
| `a committer's block that loses halts no node` | It was expected to fail, and is now plain |
| `a builder whose block loses drops it, though it was built upon` | The same. The second builder's source now gives the rival too, as in the bug's report. Until then the first must still be refused |
| `only_its_own_option_lets_a_holder_go` | `--yes` was an unknown option of `admin remove`. It now exists, and must still not accept the loss |
| `finality_that_has_stalled_is_warned_of` | It was expected to fail. It is now plain, and restarts the server too |
| `a node that falls a window behind keeps its tip…` | It also runs beside a dead archive |
| `a cluster of another profile is refused` | It runs for `aztec-5` too |
| `a_holder_that_was_down_admits_no_server_that_was_revoked_meanwhile` | It tries the revoked key ten times, so that one lost call does not pass for a refusal |

## With the second round of a commit

| Was | Is | Why |
|---|---|---|
| `raft::model::a_leader_may_withdraw_what_no_peer_has_answered` | `the_cut_drops_nothing_that_was_committed`, `a_leader_vouches_for_a_forgotten_note_…` | The withdrawal is deleted, and the cut of `admin lost` takes its place |
| `golden::a_note_of_unanswered_entries_and_what_ends_it` | `golden::a_note_of_a_chosen_entry_…` | No release wrote that record |
| `gone_back::no_number_is_given_twice`, behind three tests | The same | It allows the lost block itself under its own number, since a delayed append may bring it to a survivor. Any other block still fails it |
| `gone_back::a_leader_withdraws_no_block_…`, `a_leader_whose_disk_hangs_before_…` | `a_block_that_a_fallen_leader_has_committed_…`, `a_fallen_leader_whose_disk_hangs_…` | Only renamed |
| `quorum::nobody_is_ready_under_such_a_leader_…` | The same | It relied on the bug that two voters could not replace that leader. The second now cannot dial either, until the third returns |
| `later_voters::assert_give_way` | The same | One of several founders may start again if only a minority contradicted it, and must then stop for good. At first it had only to give no tip, which a tester judged weaker. [Any slow voter makes such a tie](bugs/earlier-voter-stops-on-a-tie.md) |
| Python's `test_an_empty_proposal_does_not_win_…`, which was expected to fail | `server::chain::nor_does_an_empty_proposal` | The bug is fixed. It also checks the refusal's code |
| `disks::flip_a_bit_in_the_largest_file` | The same | It flips the same bit in place, so that it can be used on a running server |

## Memory and publications

| Test | Change |
|---|---|
| The set-up of four tests in `frozen.rs` | It waits until every request has run or is in line. It waited for a length of the line that [could pass unseen](bugs/burst-of-requests-breaks-streams.md) |
| `publishing::only_what_a_committer_has_published_…` | It also looks for shared memory among the kept work, where a published copy now counts |
| `publications_that_come_at_once_…` | Moved to `room.rs`, with the same sizes |
| `a_mirror_that_the_log_has_left_behind_catches_up_…` | No longer expected to fail. It also compares the roots |
| `rivals_of_one_identity_each_keep_their_witness` | No longer expected to fail |
| Python's `test_every_server_reads_a_published_proposal_…` | The same. Each server now catches up after each block |

## The load and the faults of `chaos`

Every test with load now also has [rivals with equal roots, and more witnesses](chaos.md#three-things-that-it-could-not-see), whose writes are checked. In runs with long faults, some rolled-back holders are left further behind, and cannot call.
No check, limit or seed was taken away. This note is by the change's author.
| `migration::one_copy_may_be_dead` | It removes its dead follower before the same questions, since that [may be an archive](bugs/unlisted-archive-is-not-missed.md) | Kept |
| `failing_disk::whichever_call_of_a_fold_fails_…`, `survivors::tests::the_newest_log_…`, and six expected failures about archives, backups and events | The first has lost an excuse, the second asserts more, and the others are plain tests that assert the right answers | Kept |
| `outlived_stores::a_copy_of_the_state_needs_no_room_…` | It failed once on a busy machine, as it read keys while the old span was still being indexed. It now waits for that | Kept |
| The store's listing of an archive's spans | It leaves out the new file `first-order-N` | Kept |

Python's `test_chaos.py` is new, and was narrowed once. With six of it on two cores, five failed on `no_needless_errors`, as the starved voters lost their leader. It now accepts the five errors that a fault can cause at any time, and judges all else.
`forkwood chaos --guest` itself, and the Rust tests of `chaos`, still judge those errors too.

## After the testers' reading of those

| Test | Verdict | Outcome |
|---|---|---|
| `frozen::ask_for_too_much` | Its new wait no longer showed that memory was full | It also demands a request in line |
| Python's `test_chaos` | It excuses needless errors, and ignored the exit code | It checks that code. The excuse stays, since it has no cores of its own |
| The script of second-process-votes-on-stale-survey | Its set-up needs a commit by a voter that dies before the second round | A copy kills that voter after the commit. It passes, and on 0.2.0 it still shows block 2 acknowledged twice. Nobody else has read it |

Of the changes about archives, a tester found three a little looser: `one_copy_may_be_dead`, that of `outlived_stores`, and Python's test of events. No promise had lost its test. Nobody else has read the last change of `later_voters::assert_give_way`, or those of the late mirror's tests.

The fault `set-limits` of `chaos` [waited for a change that needed the holders which it kept dead](bugs/failures-on-a-busy-machine.md#on-the-way-to-050). In that case alone they now return first.

A further reader then checked that change, `assert_give_way`, the late mirror's tests and the copy of the second process's script, and found that each holds. `assert_give_way` has some slack: a founder that always tied at its first start would pass.
