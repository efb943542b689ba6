# Tests that 0.6.0 changed, replaced or deleted

A test goes only if each promise that it checked has another, as strict. An independent model tester, who wrote none of these changes, compared each with its replacement by reading.

## [A server's certificate names its cluster](certificates-name-their-cluster.md) (d1a2228f)

The first four were unit tests of the inference from issuers' names. They and their replacements are in `known_revocations.rs`.

| Test | Now | Verdict |
|---|---|---|
| `a_cluster_that_was_restored_under_its_users_own_authority_can_leave_that` | `an_upgrade_admits_no_server_that_was_refused_before`, `a_new_cluster_admits_only_the_servers_that_name_it` | As strict. Both refusals stay. A server of the next authority now needs the cluster's name, by design |
| `a_cluster_that_logged_no_authority_may_have_had_any` | The same two, with a predecessor that logged nothing | As strict |
| `but_not_the_one_that_was_made_for_its_heir` | `an_empty_server_that_names_its_cluster_asks_nameless_peers_and_answers_none` | **Weaker.** The replacement inherits nothing, so no test needs `was_made_for` in `was_admitted` |
| `no_name_that_is_added_to_a_chain_lets_its_holder_in` | `a_new_cluster_admits_only_the_servers_that_name_it` | As strict. The rest of a chain is no longer read, and even the issuer `Forkwood new` is refused |
| `cli::kept_authorities::a_server_whose_new_certificate_names_the_cluster_admits_those_that_await_theirs` | Three tests of upgrades in `cli::nameless_certificates` | **Weaker.** They start from data of 0.4.0. No test has a server with a named certificate admit an unpinned caller by the authorities that 0.5.0 logged |
| `cli::kept_authorities::nor_does_it_if_the_new_servers_have_a_users_authority_and_name_no_cluster` | The same, no longer expected to fail | Stricter. `found` must also refuse the nameless certificate |
| `cli::retired_keys::a_restored_cluster_changes_its_authority_though_it_has_names_that_the_old_one_revoked` | The same | As strict for servers. A client whose name the old cluster had revoked was admitted, and is now refused. The changelog gives that step |
| `cli::retired_keys::an_authority_that_the_old_cluster_had_changed_to_is_known_as_its_own` | The same, and `a_restored_cluster_refuses_old_servers_of_an_authority_that_its_backup_only_trusted` | As strict together. The first now shows a named certificate, and the second a nameless one |
| `cli::certificates::a_running_server_takes_a_renewed_certificate_and_outlasts_a_broken_one` | The same | As strict. It no longer swaps the key, which `a_member_that_had_a_revoked_certificate_for_a_while_serves_again` does |
| The certificates in `server::{support, own_authority, proposals, revocation}`, `chaos` and TypeScript's `LocalCluster` | They name their cluster | No assertion changed |

## [Configs that name no cluster](bugs/nameless-config-takes-either-cluster.md), and imports (a882986d, bd936f5f)

| Test | Now | Verdict |
|---|---|---|
| `cli::kept_authorities::a_config_that_names_no_cluster_is_refused_if_its_servers_are_of_two` | `a_config_that_names_no_cluster_is_refused_wherever_it_could_mean_two` | As strict together with `cli::retired_keys::a_config_that_names_no_cluster_is_refused_if_a_seed_is_of_another_or_has_revoked_it`, which was added for this. Alone it is weaker in one point. It no longer asks for the words "two clusters". One of the two is restored, which is refused anyway if it answers first. So only by a race does it test that the Rust client compares its seeds. The same holds for the seed that has revoked the client. TypeScript's test still asks for the words |
| `cli::kept_authorities::an_import_does_not_pass_for_the_data_that_has_the_revocations` | The same | Stricter, by one refusal |

## [A key ends with its membership](bugs/cut-removal-leaves-key-valid.md) (7f0d6810)

| Test | Now | Verdict |
|---|---|---|
| `cli::retired_keys::a_holder_that_was_down_admits_no_server_that_was_revoked_meanwhile`, which was expected to fail | `a_holder_that_was_down_serves_no_server_that_was_revoked_meanwhile` | As strict for the promise, which is about reads, and it asks for real leaves. It does not ask that the connection be refused, and such a holder still answers pings and gives its status |
| `restore_after_a_late_revocation` in `cli::retired_keys` | The same | As strict. It also shows that no trace of the revocation is left |
| The stored bytes of `IdentityEntry::Leaver` in `golden.rs` | Another tag | Sound. No release has stored it |

## Large blocks, in [views](large-and-deep-blocks-in-views.md) (655f0d9c) and [on the servers](large-blocks.md) (e04fb641)

[Waiting for the block](waiting-for-the-block.md) (7c3ec2ab) and [hashing in the round](hashing-in-the-round.md) (75d12669) only added tests.

| Test | Now | Verdict |
|---|---|---|
| `server::verifying_view::a_list_has_each_key_once_so_its_bound_counts_different_keys` | `a_list_has_each_key_once`, and `a_list_is_whole_or_refused_and_its_notes_stay_bounded` in `keys_read.rs` | As strict together. A branch's misses now turn the cache over, since a dry run no longer does. The first no longer reaches the bound, and the second shows that repeats do not count towards it |
| `it_keeps_the_keys_in_use_and_no_more_than_twice_its_size` in `cache.rs`, and the model in `server::branches` | The same | No assertion changed in meaning. They follow new return types |
| The helper of the unit tests in `publish/room.rs` | It calls `make_room` | No assertion changed |
| `witnesses`' refusal of `MAX_WITNESS_KEYS + 1` keys | The same, at eight times the size | As strict for the refusal. It asks only for the words "at most", which other limits use too |

## Readiness, histories, farewells and calls (b4fbe5e5 to 602eaa98)

| Test | Now | Verdict |
|---|---|---|
| All that use `cluster up` | It waits until each server serves | As strict as in 0.5.0, whose `ready` meant that. A test that needs a holder's extents must wait for them itself |
| `faults::forgetful_voter`, `server::draining`, and "it is cut off" in `cli::mirror` | They ask that the server does not serve | Stricter than "not ready", which one that serves may now be |
| `cli::migration::one_copy_may_be_dead`, `cli::old_data::clients_miss_an_archive_that_the_log_has_never_listed` | The client's config gains `cluster` after the removal | No assertion changed. The old config is refused by design, and the changelog gives that step |
| `cli::old_data::a_voter_that_was_an_archive_is_missed_while_it_is_down_or_its_disk_is_late` | The voter is also killed after its copy | Stricter |
| `released_cluster` in `cli::nameless_certificates` | Its authority is made for the cluster | **Weaker.** The four tests of upgrades had an authority that was not, and only unit tests do now. `voters_of_which_only_one_names_the_cluster_meet_at_their_first_start_after_the_upgrade` no longer holds under such a one: on real processes, no voter gets ready |
| `an_empty_server_that_names_its_cluster_asks_nameless_peers_and_answers_none` | It asks only `Forkwood new` | Stricter, by two refusals |
| `cli::mirror::a_mirror_that_has_lost_some_of_its_files_takes_no_state_on_trust` | The layers are left last, where the base was | **Weaker in one point.** No step leaves only the base, so no test needs `BASE` among the entries that `has_had_a_store` lists |
| `restore_after_a_late_revocation` in `cli::retired_keys` | It expects a trace if the revocation was made from the authority's directory | As strict. The case with no trace still shows that it has none |
| `cli::lasting_clients::a_commit_behind_any_refusal_is_no_repeat_of_a_frozen_fork_s` | It also reads `earlier` | Stricter |
| `cli::followed_backup`, `cli::restoring_from_several`, `server::{events, support}`, `golden.rs`, the unit tests of `histories.rs`, and the planted `mirror-copies-again` | They follow a format or a signature | No assertion changed |
| The script that showed [a late server's need of `[migration]`](bugs/late-server-needs-deleted-table.md) | It sets `dead_after_ms` to 10 s | As strict. It still fails on 0.4.0, with the same error |

## The slot, the hashes and the superblock (131a0a21 to 61db7377)

These were found by comparing the text of every Rust test before and after, and not only from their authors' lists. The tester who read them also made the mends that are named.

| Test | Now | Verdict |
|---|---|---|
| `beat::few_rounds_never_wait_and_more_leave_together_after_a_round_trip` | Four tests of [the new beat](the-beat.md) | As strict for the few and for sharing. Hanging rounds had lost their test, and have `rounds_that_hang_hold_up_a_client_whose_own_are_answered_for_a_few_flights_only`. **The promise is weaker:** a hundred that hang cost another client up to half a flight a round for eight flights, where they cost nothing |
| Four runs in `routes::tests` | They keep their limits, but for a second run of 3,000 rounds | **Weaker, and mended in part.** The first run was not bounded. It may now take 1% longer than with the own copy alone, and 2% more messages than the second. The own copy gets as few as 11.1 of its 13 messages, where 12.9 was asked |
| "A little further" there | It is 0.1 ms, where it was 0.5 | **Weaker by design.** A copy that is 0.5 ms further is now left. `a_copy_at_the_margin_costs_no_time_and_no_messages_whether_it_is_left_or_not` keeps that case and its limit on messages |
| `replay::a_fork_stays_where_it_is_while_every_server_is_sluggish`, which is new | The same | Sound. Its author saw it pass with the comparison's result ignored. But by reading, the comparison also ends the server's spell if the other is no quicker, which alone keeps the fork. With the comparison taken out it fails, with four moves in each of three runs |
| `a_slow_server_is_left_unless_the_others_are_further_than_it_is_slow`, in Rust and TypeScript | The slow server is on another machine | As strict for those. One on the client's machine is [kept by design](moves.md), and has a test of its own |
| `publishing::validators_that_come_before_the_block_…` and `a_server_that_is_short_of_memory_…` | The validators' server is unwell, so it checks no share of the proof | **Weaker, and mended** for the first, since a well server is the usual case. `nor_is_a_key_searched_for_if_their_server_checks_a_share_of_the_proof` runs it on one. Waiting for the announcement in place of the fetches is as strict, and so is waiting for a whole layer |
| `publishing::a_layer_leaves_before_its_proof_and_counts_only_with_the_digest_in_the_log` | `a_layer_is_staged_without_a_verdict_…` | As strict for the digest. **Weaker in one point:** it shows that a receiver needs no verdict, but would pass if the origin kept the layer until its proof had ended. That would cost only time |
| `waiting::steps_open_before_their_root_…` | It gives the spoiled steps a checksum that holds | As strict |
| `waiting::nothing_opens_on_a_proof_that_is_not_of_the_base` | `nothing_opens_on_a_proof_that_was_spoiled_on_its_way`, and `checkers::one_stale_record_on_the_origin_reaches_no_answer_and_no_block` | As strict for the wire and the origin's disk. It was renamed, since it now tests a checksum. **The promise is weaker:** a receiver [no longer hashes a proof to the base's root](hashing-a-block-once.md), so nothing refuses one that was spoiled in its sender's memory after the check |
| `proof::tests`, `model::republishing` | They hash the spoiled leaves themselves; it counts a layer by its last part | As strict |
| `a_cut_has_the_same_bytes_wherever_the_pieces_end` | `the_slices_are_the_bytes_and_none_passes_for_another` | As strict for what is left, since nothing cuts across pieces now |
| `rounds::a_request_of_many_long_writes_asks_for_each_key_once_in_full_rounds` | Three shapes of keys | As strict. Descending keys must all be asked for, and take exactly the old 48 rounds. Random ones must take fewer |
| The tests of `peer::rpc`, `peer::frames` and `peer::links` | The same names, most in `connection::tests` | As strict, with the same limits. They use a pipe in place of TCP |
| `inventories::with_two_spans`, and `an_emptied_archive_is_not_believed_for_having_copied_its_first_block` | The operator runs `adopt --gaps` | As strict. The archive that must not be believed gets no such word. A gap without it is [no longer believed](bugs/empty-disk-vouches-for-a-gap.md), which `superblocks::a_gap_is_believed_of_the_disk_that_has_skipped_it_or_of_the_operator` shows |
| `histories::a_gap_is_believed_only_of_a_new_store_…` | `…_only_of_the_disk_that_skipped_it_…` | Stricter, by two cases |
| `directories`, `volumes` and `old_data` | Superblocks in place of markers, and `adopt` in place of `touch` and `rm` | No assertion changed in meaning. Giving up a history now takes a stop. `used_hosts` refuses a user's `superblock-0`, and keeps a user's `has-history` |
| `small_files` | It skips `*.tmp` | As strict. Nothing reads those |
| `earlier_programs` | It reads as version 2 | Stricter |
| `survivors::no_number_and_no_cursor_…` | A cursor of 0.3.0 is refused | Changed by design. The changelog gives that step |
| `admission::a_revoked_key_that_forges_a_voters_answer_is_not_served`, which was expected to fail | `a_wary_server_knows_a_voter_by_its_certificate_…`, and one in `retired_keys::starts` | Stricter. What [still stands](bugs/starting-server-believes-a-forger.md) has its own test that is expected to fail |
| `bad_input::a_field_is_1_to_64_hex_digits_below_the_modulus` | p and more now parse | Changed by design, with a step in the changelog. The refusal is tested where it now happens |
| `each_role_may_do_its_own_and_no_more`, `large_views`, `meanwhile`, `fetched`, the model tests and `golden.rs` | They gain a role, a hash or a refusal, or follow a signature | No assertion was lost. The changed bytes were in no release |

## The testers' older scripts

Of 251 scripts of bugs that earlier releases fixed, 245 held unchanged on 602eaa98. Four others rest on behaviour that was changed on purpose, and hold with the edit below. The one who made the changes also made these edits, except for the last, which two independent model testers wrote and checked.

| Script | Why it no longer passes | Edit |
|---|---|---|
| known-10-archive-start-waits | It takes `/ready` to show that a new archive serves while it copies. Such an archive still serves, but is [not ready](bugs/damaged-archive-is-ready.md) | "It has yet to copy" counts as serving |
| emptied-archive-is-believed-again | Its set-up waits for an archive to be ready while only a stopped twin has its gap's blocks | The same |
| holder-exits-for-donors-cut | Its client's config [names no cluster](bugs/nameless-config-takes-either-cluster.md), and the cluster was restored | The config has `cluster` |
| late-server-needs-deleted-table | It kills a server once all are ready, which now comes after the extents are assigned. The migration then waits `dead_after_ms` for it, as in 0.5.0 | `dead_after_ms` is 10 s |

A further independent model tester made the first three edits again, and each script held, on 6d14708e:

| Script | Verdict on the edit |
|---|---|
| known-10-archive-start-waits | As strict. Only a server that is caught up gives those words. The unready archive also forked a new tip, behind the slow link. The repository's test checks only the order in the log |
| emptied-archive-is-believed-again | As strict, but the script has tested nothing since histories left the data directory: it moves only that away. With the history moved too, the removal is refused, as it must be |
| holder-exits-for-donors-cut | As strict. The name only lets its client connect |

Two gave no verdict. rewind-old-verdict needs a release build's libraries, and hung-leader-outgrows-memory ran out of time on a debug build at a load of over 100.

**The independent checker** failed on all three seeds, in its Python client. That sends some writes as single `put`s, padding included, and `put(0, 0)` is now [refused](bugs/slot-zero-is-not-cleared.md). The rest of such a write was then half applied, which showed as wrong roots. With one line changed, so that a write with padding goes through `write`, the same seeds were run again, and passed, with 234,805 answers on the layouts `holders`, `holders5` and `change5` (a debug build of e242b3b2). No check was changed.

After the changes to the slot it ran with that same line on seven new seeds of `holders`, `holders5`, `change5` and `change-holders`, on an optimised build of 61db7377. It found no violation in 344,511 answers under 53 faults. Its blocks are nearly all too small to be checked in shares. So an eighth run, of `holders5` on 1b1c18dc, gave a quarter of the published writes 1,800 keys a tree. That passed too, with 48,416 answers under 12 faults.

`run` and `bench` of 0.5.0 and 0.4.0, with batches and with transfers, got no wrong answer from these servers on a spread state. Each `bench` had four slots of 1,200 transactions and eight validators.

## After a run of all tests on an overloaded machine

| Test | Change | Why |
|---|---|---|
| `cli::operating_holders::a_holder_has_a_row_and_a_monitor_and_its_death_shows` | 27 blocks in place of 20, with the same limit on bytes | The fold floor rises by eight blocks or more. In 2 of 30 tries on full cores it rested at block 12, whose slices are 28,812 bytes where the test wants 30,000. With 27 it passes block 18, as it did in the usual run |
| `cli::lasting_clients`' `script_on` | It replaces its config by a rename | Six scripts started in a row, and each rewrote the file that the last was reading. That is from reading the one failure, a broken pipe |
| `cli::lost_voters::cursors_archives_mirrors_and_followed_backups_go_on_across_the_leap` | A cursor of 0.3.0 must be refused | That code was deleted on purpose, and the changelog has the step |
| `cli::hosts`, and the socket's `nodes` | They expect the role `sequencer` in two messages | The role is new |

Three more failed there at a load of about 300, and were left as they are. `large_blocks::the_leader_stays_while_the_largest_block_crosses_slow_links_and_disks` had an election when its leader logged 899 ms without a core.
Two of the socket's files ran out of their five minutes. And in TypeScript, `a new client that reaches a later voter does not believe an earlier one` believed the earlier one once. A client waits only `livenessMs` for its
other seeds, which is the likely cause, but that was not shown.

## The leader that stays for the largest block

`large_blocks::the_leader_stays_while_the_largest_block_crosses_slow_links_and_disks` allows one change of leader before the block is under way, if the leader's machine counts as slow. It asked that only at the end. In one failure the leader was found slow, handed over 1 s later, recovered 11 s after that, and was asked 4 s too late. The test now watches it throughout.

## Stages, stops and the cluster's version

Each was read by an independent model tester or reviewer who had not written it, unless the row says otherwise.

| Test | Why it changed | Verdict |
|---|---|---|
| `publishing::a_layer_is_staged_without_a_verdict_…`, deleted | The origin's verdict is gone | `flips`, `checkers` and `proof::tests` check that an unproved layer is not adopted |
| Edits in `checkers`, `waiting`, `republishing` and `failover` | Checkers send the layer, and clients dial to probe | As strict. The bound on what the origin alone sends was lost, and [is back](points-of-the-stages.md#tests) |
| `floor`'s slow copy, once expected to fail | The bug is fixed | As strict. It would also pass if the copy began again |
| The generator's `late.rs` | Its type is gone | **Weaker:** only a model lets a builder's wait end |
| The refusals of another version, by a peer and a backup | The cluster's version replaces the release | As strict |
| Servers in tests stop after 0 ms, and in `chaos` after 1 s | A stop now waits for forks | Neither covers the default wait, which `cli::stopping` does |
| The names of metrics in the alerts | Three forecasts exist only at times | As strict for the others. No test scrapes those three |
| The figures for a machine's room | Its share went from an eighth to a third | As strict |
| The largest block's leader, above | It looked too late | As strict |
| TypeScript's lost upload, new and now expected to fail | [Its mechanism was taken out](sick-links.md#typescripts-uploads) | **Weaker:** it passed either way. The next section has its replacement |

## TypeScript's uploads, and the forecasts

| Test | Why it changed | Verdict |
|---|---|---|
| TypeScript's lost upload, as a `todo` | See above | Read by a second model. **Not as strict:** a `todo` passes either way, and the README had no line |
| The same, as `expected to fail` | It asserts that three lost uploads take over 6 s, where twelve had to take under 22. With the removed mechanism it fails, in 3.1 s | Read by a second model. Stricter than the `todo`. **Weaker than the first test:** it shows the bug, and nothing bounds how long a lost upload takes |
| `a slow upload is not taken for a dead connection` | It counted dials, and [a probe is one](sick-links.md#typescripts-uploads). It now asserts that the upload's own connection is still open | Read by a second model. As strict for the promise, since a client that gives up closes that connection. **Weaker in one point:** nothing bounds the dials during a slow upload |
| The names of metrics in the alerts | It looked for three forecasts in the server's source. The server's `forecasts` now scrape each, and check its value | Read by a second model. Stricter: a name in the source did not show that it is served |

## Tests that took luck for a promise

Each failed now and then, and its cause was made to repeat. The product was right in each case. A second model read each, and gave the verdicts.

| Test | What it took for granted | Now |
|---|---|---|
| `nameless_certificates::a_removal_ends_the_key_of_a_follower_…` | That a follower which answers `tip` is a member. It enlists a moment later, so "not a member" was true. A pause of 3 s before that fails the old test, and not the new | It also waits until the follower is ready. As strict: no assertion changed |
| `aio::a_thread_takes_its_own_results_…`, and by reading the two tests of `gather` that see what is cached | That the kernel refuses no direct read. Beside a burst of writes it refused one of 9,465, and the page then comes through the page cache | The same assertions, on the first try without a refusal. `one_batch_…` cannot tell a refusal from a fault, so it catches only a fault that always shows. As strict for `aio`, where a wrong byte or a stolen result fails at once. **Weaker** for both of `gather`, which try again whenever a page is cached, for whatever reason |
| `republishing::a_fork_can_be_published_faster_than_it_is_run` | That announcements arrive in order. Its last two publications had the same steps, and the commit names the older. A server that hears that one before the 39th lets it go, and would be sent the steps. It failed twice in about 40 runs | The last publication has steps of its own, which must arrive. As strict for the 40 quick publications. **Weaker in two points:** it no longer commits steps that were published twice, and the file's `commit` now waits for the origin to abridge, which had to succeed at once |
| `bench_runs::transfers_take_a_few_round_trips_…` | That a list reaches every server within 100 ms. Once, at a load of 200, one validator in 24 took a third round trip. That cause was only read | The same bounds, and the validators' must hold in one whole run within two minutes. **Weaker** against a fault that shows in some runs only. The builders' bounds, and the misses of those that diverge, still hold in every run |

## The drill's upgrade, and four scripts

| Test | Change | Why |
|---|---|---|
| The drill's `upgrade` | It runs `adopt --no-history` on a plain follower that 0.3.0 or earlier made a voter | The changelog asks for that step. No check was changed, and CI's seeds have no upgrade. Read by a second model: as strict, and the step is the changelog's. No seed now upgrades such a voter without it. It compares releases as text, which will be wrong from 0.10 on |
| Four scripts of old bugs | [Their edits](scripts-of-0.6.0.md#four-replacements) are kept as a patch | Three were seen to fail on the release with the bug |

## A copy's size

`copies::a_copy_that_is_slow_and_killed_fetches_the_state_about_once` failed once in CI, waiting for half of the state to be copied. The copy had ended, after 11 MB, and the server was serving. The test took the size of the donor's directory for the state's. That is usually 17 MB, and was seen at 23 and 25 while the donor folded. At 22 or more, half of it is never copied.

The test now takes the bytes of an unbroken copy, which were 13.6 MB in each of 48 crowded runs. So its bound of one and a half states falls from 26 MB to 20. Those runs fetched 0.99 to 1.26 states. It was not run against a copy that fails to resume.

A second reader judged it stricter, and the old test at fault. That reader noted that the failed run's 11 MB are unexplained, and that an unbroken copy of that size could fail the new test. A likely cause is that the load had moved the window past the large layers before the copy began. The unbroken copy has no load.
