# Fault tests that failed once on an overloaded machine

Each failed at a load of over 100 on 32 cores. The first three are not explained, and no test was changed for them.

| Test | What happened | What was tried |
|---|---|---|
| `faults::pruning_outlasts…` | See [its own account](known-4-pruning-test-failed-once.md) | |
| `faults::large_blocks::the_leader_stays_while_the_largest_block_…` | The term rose by one. Its servers run in the test's process and left no log | With logs turned on it passed 7 of 7 runs, three at a time, at a load of about 90 |
| `faults::random_faults::followers_that_hold_no_part_…` | In the audit, one server answered neither a scan nor a ping for 780 ms, and the client called it silent | The same scan took 270 and 535 ms on two others just then. Neither that server nor the harness noted a pause. A connection's first read runs on the connection's own task, so a page fault there would hold up its pings; that is a guess |

Two whole suites at once, beside testers' clusters and at a load of up to 200, gave three more:

| Test | What happened | What it was |
|---|---|---|
| `faults::random_faults::five_voters_and_two_followers_…` | As above: in the audit a server answered nothing for 750 ms | Not explained. No answer was wrong, and the harness noted no pause of its own |
| `faults::pruning_outlasts…` | Six calls to one server were `unavailable` for the same silence | The same. Requests on its peers waited up to 190 ms for a core just then. It may be what [that test met before](known-4-pruning-test-failed-once.md) |
| `faults::flipped_bits::in_a_layer_that_every_peer_has_folded_since` | A server still kept 41 layers 60 s after the load had stopped | **The test was wrong.** The load had left a proposal on block 9, and used it last just before it stopped. Its lease is 60 s, and so was the test's wait. The wait for garbage now begins when a lease has passed. The count also took in the volume's ties, which are no layers |

At loads of 160 to 580, these failed once each:

| Test | What it was |
|---|---|
| `cli::last_copies::an_archive_that_has_become_a_voter_…` | From reading, **the test was wrong.** It ran `admin add-voter` as soon as it had spawned the server, and the leader gives a newcomer 5 s to listen. It now waits until the server listens |
| TypeScript's `forks spread over the servers` | From reading, **the test was wrong.** It expected three forks on three servers, but a client avoids one that was silent for 750 ms, is slow, or whose cores it has not heard of yet. It now waits until its client uses all three, and then asserts the same |

## Later ones, on the way to 0.4.0

Each failed once, most at a load of 150 to 580.

| Test | What is known |
|---|---|
| `stale::a_write_that_a_fold_loses_…` | The lost write was one of the chain's index, whose thread writes when it likes. The store rightly refused a header as `corrupt`, which the test took for a wrong answer. It now also requires that the index is built again, and then compares every header as before |
| `handover::a_leader_has_a_successor_…` | Neither other voter called itself leader once the old one had stopped. [A bug](stopping-leader-elected-again.md), which 129 runs with 16 at a time on four cores had not shown |
| `large_blocks::the_leader_stays_…` | The term rose, at a load of 240. [Two causes](large-block-outlasts-its-allowance.md) |
| `a_committer_whose_share_is_full_…` | No publish was refused. [The test was wrong](refusal-outlasts-a-lease.md) |
| TypeScript's "so are those whose server has only its share…" | In a run with slow syncs every write was answered, but 2.5 MB were sent on connections that were then ended, against a limit of 1.2. [A bug](ts-upload-cut-near-its-end.md) |
| Two `random_faults` | Not traced. The one with five voters passed 5 of 5 runs at loads of 220 to 400 |
| `two_archives_that_missed_…` | Not traced, and it passed 8 of 8 runs with slow syncs at loads of 130 to 400. From reading, an archive that lagged could be killed before it had the other's gap, so the test now waits for that |
| `a_thousand_servers_…` | It passed the limit of ten minutes. Half of its time went into ranking holders, for each seat in each plan. That now uses no heartbeat and fewer trees, and the test takes 131 s of CPU time instead of 222, run side by side. Leaving out the holders with as many flaws gained nothing, nor did one codegen unit |

## Three more runs of the suite, beside other work

At loads of 100 to 330 two passed, one of them with slow syncs. These failed in the third, or in other runs at loads over 200.

| Test | What is known |
|---|---|
| `own_authority::a_client_that_is_locked_out_…` | [The test was wrong](restart-in-one-process.md). `clients_pass_over_a_server_…`, which also restarts servers, failed once before that fix |
| Several with the usual load, by `no_needless_errors` | [A bug](verdict-outlasts-its-wait.md) |
| `growth::a_whole_base_is_spread_…` and `joining::all_holders_of_some_parts_…` | Their two clusters stood still for the same minute, at a load of over 600, and servers said that their disks or a lost leader held them up. The first also timed out in another run, as did the replica's `a_whole_base_is_spread_under_load_…`. Those two were not traced |
| `holders_that_are_overloaded_are_asked_for_nothing_twice` | It counted 357 rounds for 256. Not traced. A holder counts as down after 250 ms of silence, so a pause of the process could do that |

`former_voters::one_voter_grows_to_three_…` failed once with slow syncs, at a load of about 100. Its restored voter never served, and left no log. It then passed 57 runs, 40 at a time, and 200 restored voters all served.
Another cluster may have taken its port while it was stopped, but that is a guess. The test now prints the client's error and the server's last line.

## On the way to 0.5.0

| Test | What it was |
|---|---|
| `large_blocks::the_leader_stays_…` | [A bug, and a wrong test](large-block-deposes-leader.md) |
| `bench_runs::a_run_that_the_reference_cannot_check_fails` | [A bug](bench-waits-for-refused-validator.md) |
| Python's `test_a_refused_commit_ends_no_proposal_of_a_mirror`, which is expected to fail | **The test was wrong.** It knew its bug by the words "given up". The mirror's next sweep, within 100 ms, forgets that reason, and the same refusal then says "is lost". It now takes either |
| `cli::directories::reading` | [A bug](down-returns-before-the-end.md), by inference |
| `gone_back::nor_does_it_if_that_leader_never_stopped` | [A bug](fallen-leaders-block-precedes-the-leap.md) |
| `frozen::idle_clients_that_have_waited_…` | [A bug, and a wrong wait](burst-of-requests-breaks-streams.md) |

Those last three failed in one run of CI, which kept the output of only one. So `.ci/run` now ends with each test's panic. It also runs the model and the installs after the tests, as their load came on top of a pool that has every core.

To find more, we ran the replica's and the server's tests twice over on 12 shared cores, 328 of the command's with slow syncs on four, and the whole suite but for the model on 15. No test failed by chance, so the older ones above stay untraced.

`random_faults::limits_that_change_under_load_…` then failed in one run of CI. **The test was wrong.** Its fault had killed a voter and all three holders, and would start them only once `admin set` had returned. By the logs, the two other voters needed leaves to apply a block before that entry. Nothing promises progress with no copy of an extent.
The fault has the same victims and checks, but where every copy is dead and the change has waited for 3 s, the holders now return first.
Another reader agreed, and named one loss: that fault would no longer show an `admin set` that always needed holders.

TypeScript's "the end of an upload that is sent again…" failed once in CI: the client ended a connection that had carried both writes. **The test was wrong.** It paused the server at the first answer, and expected the second write to be on its way still.
We ran 24 traced copies at once on four cores. In about two thirds Node.js interleaved the two equal writes, so they ended together. Then both were mostly answered before the pause, and the test checked nothing. One failed as in CI: a ping behind both writes was answered, and then the server was paused. No upload explained that silence, so the client rightly gave the connection up.
The writes now differ by 64 kB, and the proxy holds back the upload's last bytes, in place of the slow link and the pause. So exactly one write is on its way, in any order, for the same 3.5 s. Under the same load 24 of 24 runs pass, and with [the fix](ts-upload-cut-near-its-end.md)'s allowance undone 6 of 6 fail. The Rust client has no such allowance.
