# The tests that the later fixes of 0.6.0 changed

An independent model tester, who wrote none of the changes, read the diffs of every existing test that the fixes edited or deleted, and gave these verdicts. No test was run for them.

**Was a fault test's limit, timing, load or seed changed?** One limit was loosened: the planner simulator's bound on kept layers. Timing changed in `bench_runs` and `republishing`, and the layout in `gather`, which inject no faults. No seed or load of a fault test changed. `tools/drill` is untouched. In `tools/chaos` only two patches' context and one `unreachable!` changed, and every planted patch still applies.

## Weaker in some respect

| Test | Change | Verdict |
|---|---|---|
| `control/tests/simulation/checks.rs`, an invariant of every simulation | Kept layers: at most `BUDGET + 8`, now `7/4 BUDGET + 8` | **Limit loosened.** It follows the new design, and limits.md says so. Two new bounds (folding within `BUDGET + 8`, and a holder's time from being told) keep the rest tight. It belongs among the promises that got weaker |
| `dues::a_holder_that_is_relieved_of_what_it_could_not_fetch_waits_too` | Deleted | **Not replaced.** The new simulations have holders that are emptied, passed or foreign, and none that loses its seat for failing to fetch |
| `dues::an_emptied_holder_whose_extents_went_to_others_…` | Deleted | Replaced by a stronger simulation, but for the assertion "a spare waits for nobody" |
| `gather`, two tests | A retry until no read is refused became: skip the checks of the cache if one is. Pages are 16 apart | Stricter when reads are direct, since a wrong first try now fails. **Checks nothing of the cache in a run that falls back,** and the code under test says when that is |
| `bench_runs::transfers_take_a_few_round_trips_…` | No retry; the generator holds the proposal until all have the list | Same bounds, in one run. **Timing changed:** nothing here shows any more that a list arrives within a validator's 100 ms. It no longer runs the command's `--set` |
| `digests.test.ts`, "a match does not hide an empty item…" | Runs for both geneses, but always with 5 in slot 0 | One case gained. **The old case is gone:** no padding and slot 0 at 0, where only the genesis refuses |
| Conformance runners in Python and TypeScript | They drop `[0, 0]` from writes and sequential inserts | Same expected answers, but **those clients no longer send that padding** in these cases |
| `fork_servers::layers_are_overdue_past_the_budget_…` | The test itself now takes the least of budget and spare room | Same numbers. Its last assertion no longer shows that the *program* heeds the spare room |
| `late_mounts::a_server_that_started_on_an_empty_mount_point_…` | Volume and mount point get parents of their own | Same assertions. It avoids the new refusal of two histories, which the old layout would meet by reading |
| `inventories::with_two_spans` | `cp -rL` of the history became `mv` of its link | Same assertions. It avoids the same refusal; `lost_histories` tests that |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `archive::an_archive_that_is_down_is_remembered_…` | Gains the operator's `adopt --no-history`, by the new rule. Same assertions |
| `archive::an_archive_that_is_the_only_voter_…` | Opens the store for writing itself, so it still prunes. Same |
| `directories::reading::a_voter_keeps_its_holders_layers_…` | A reader's prune must now fail. Stricter |
| `inventories::a_backup_that_has_lost_a_span_…` | Other words for `restore`'s refusal. Same |
| `orders::known_damage_does_not_count_…`, renamed | The first answer, with no scrub, must know the damage. Stricter. It has one damaged block in an open span, so it misses both `reading-*` finds |
| `republishing`, all | No retry of `abridge`, and a second publish is back. It waits for all 40 announcements. Stricter |
| `padding::a_view_and_a_verifying_view_refuse_alike`, `bad_input::no_match_…` | Expect a refusal where they had asserted the bug. Stricter |
| `known_revocations`, unit tests | Five admissions of a caller became refusals. Stricter |
| Simulator's `chain.rs`, `world.rs` | Use the program's `Pile`, and count more refusals. Stricter |
| `retired_keys::starts`, `former_voters` (both languages), `same-as-aztec` (both), `old_data`, `readiness`, `state_copy`, `publishing`, `own_authority` | Helpers moved, and cases added. Same or stricter |
| Golden messages and stored actions | The old bytes of `HistoryHas` stay asserted, as `HistoryHad`. Same |
| `fixtures/make`, `.ci/run` | An argument, and one more step. Same |

## Restores

| Test | Change | Verdict |
|---|---|---|
| `tools/drill/copies.py`, `restore` | Passes `--allow-missing-history` when the sources are sound and an archive is not among them | Follows the new refusal; no seed, weight or load changed. The model still asks for the other archives' blocks. **Slightly weaker:** it gives the option beforehand, so the drill never checks that the restore is refused without it |
| `inventories::an_archive_that_lacks_a_span_…`, `witnesses::restored_blocks_have_…` | The same option, for a restore from a voter | Same assertions. `left_out` is new, and tests the refusal |

## Later edits

`digests.test.ts` has its old case back, which ends that weakness. `executor-view.test.ts` now expects a plain fork's refusal of `[0, 0]` while slot 0 holds a value, which is stricter. `.ci/run` runs the socket's suite after the Rust tests and no longer beside them: **less load,** with the same assertions.

## Edits that no second reader has seen

| Test | Change |
|---|---|
| `extents::waiting::steps_open_before_their_root_is_known_…` | Its first validator expects exactly two later rounds to the holders in place of none, since the server proves its own disk first |
| `stopping::a_leader_makes_way_…` | `admin undrain` during a stop must fail |
| `a_member_but_no_mirror_…` | Server and caller have the same founding |
| `failed_look_ups::a_span_without_its_manifest_is_not_cut_where_a_read_has_failed` | It failed in CI, since no store now opens without its history. It gives that history up first |
| The model of `chaos`, the store model's sound writes, and `executor_view::any_sequence_…` | They have [the rule for slot 0](bugs/slot-zero-write-is-skipped.md) |
| `an_upgraded_cluster_admits_nameless_certificates_only_with_its_members_keys` | It waits for a late member's key to be admitted |
| One test of `survivors` | Its restore gives `--allow-missing-history` |
| `a_holder_that_is_relieved_…_and_a_spare_does_not` | New, in place of the deleted test above |
| `outlived_stores::without_room_for_another_span_…` | It no longer excuses reads by key |

## The first full run of CI on these fixes

It ran at a load of 100 to 400. Beside the failures above and in the entries of their bugs:

| Failure | Cause |
|---|---|
| `no_module_imports_from_a_later_group`, `modules_import_one_way` | Merging drafts had come to need a block's groups. It is now in `proof/` |
| The API's docs | A link to a private module |
| The socket's `same-as-aztec.test.mjs` | [Its time limit](quick-ci.md), with no assertion failing |

## With the changes for speed

A model that wrote none of these read their diffs. No limit, load or seed of a fault test changed.

| Test | Change | Verdict |
|---|---|---|
| `faults/returning.rs`, four tests | They wait for `returning` where they waited for `joining` | As strict. Two assert more |
| `cli/readiness.rs` | One lost its `should_panic`. Another's set-up is a helper, and damages the same byte | As strict |
| `trail/streamed.rs`, two tests | They wait for the workers after each write, and are told that two cores are idle | Same assertions. They no longer have jobs under way while the next write runs |
| `worker/late.rs` in `bench` | The model and three tests use the new rule | Same cases and limits |
| `bench_runs::reads_that_wait_for_a_frozen_server_…` | It waits until every thread of the server [has stopped](bugs/frozen-server-answers-on.md) | As strict. The freeze now takes effect where the test meant it to |
