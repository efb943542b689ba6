//! `forkwood bench` runs every kind of load on a real cluster, and notices wrong answers.

use crate::support::{CLUSTER, Shell, eventually};
use forkwood_bench::{Execution, Options, Span, Team, Workload};
use forkwood_client::ClientConfig;
use forkwood_trees::{Answer, Field};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Flat out, with a deadline that no machine misses.
pub const SMALL: &str = "initial_leaves = 20000\npace = 'flat'\nslot_period_ms = 600000\nslots = 4\n\
    txs_per_block = 60\nvalidators = 6\nbuilders = 2\nhold_ms = 20\n";

pub fn shell() -> Shell {
    let shell = Shell::with_cluster("--leaves 20000 --history-blocks 12");
    shell.write("w.toml", SMALL);
    shell
}

#[track_caller]
pub fn assert_clean(report: &Value) {
    for key in ["wrong", "missed_slots", "late_validators"] {
        assert_eq!(report[key], 0, "{key} in {report}");
    }
    assert!(report["audited"]["answers"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn a_temporary_cluster_gives_the_whole_report() {
    let shell = Shell::new();
    shell.write("w.toml", SMALL);
    // A held fork's last read could fall in its client's next chain, and be counted there.
    let settings = "--fill-window --history-blocks 8 --set hold_share=0";
    let report = shell.json(&format!("bench w.toml --json --html r.html {settings}"));
    assert_clean(&report);
    for key in ["slot_ms", "build_ms", "validate_ms", "commit_ms", "read_ms"] {
        let [p50, p99, max] = ["p50", "p99", "max"].map(|rank| report[key][rank].as_f64().unwrap());
        assert!(0.0 < p50 && p50 <= p99 && p99 <= max, "{key} in {report}");
    }
    for key in ["reads_per_s", "writes_per_s", "disk_bytes_per_leaf", "server_bytes_sent_per_slot"]
    {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key} in {report}");
    }
    // The prefill and the seed, then 16 blocks of filling, 3 of warm-up and 4 measured ones.
    assert_eq!(report["leaves_stored"], 257 + 20_000 + 23 * (120 + 120 + 30 + 17));
    assert_eq!(report["window_full"], true);
    assert_eq!(report["own_identities"], true);
    assert_eq!((&report["blocks_committed"], &report["late_builders"]), (&4.into(), &0.into()));
    assert_eq!(report["operations"]["publish"]["answered"], 4);
    assert!(report["audited"]["spot_checked_leaves"].as_u64().unwrap() > 7 * 3 * 30, "{report}");
    // Three writes of up to 27 transactions, the roots, and for the proposer its `publish`.
    for (chain, requests) in [("proposer", 5.0), ("slowest_validators", 4.0)] {
        let split = report["chains"][chain].as_object().unwrap();
        let figure = |key: &str| split[key].as_f64().unwrap();
        let parts: f64 = split.keys().filter(|key| key.ends_with("_ms")).map(|k| figure(k)).sum();
        assert!(
            (parts / figure("total_ms") - 2.0).abs() < 0.1,
            "{chain} does not add up: {split:?}"
        );
        assert!(figure("requests") == requests && figure("lookups_ms") > 0.0, "{split:?}");
    }
    for slot in report["per_slot"].as_array().unwrap() {
        let steps = slot["steps"].as_object().unwrap().values().map(|ms| ms.as_f64().unwrap());
        assert!((steps.sum::<f64>() - slot["slot_ms"].as_f64().unwrap()).abs() < 0.1, "{slot}");
    }
    let on_origin = |step: &str| {
        let mut rows = report["server_steps"].as_array().unwrap().iter();
        let row = rows.find(|row| row["part"] == "origin" && row["step"] == step);
        row.and_then(|row| row["mean_ms"].as_f64()).unwrap_or_else(|| panic!("{step}: {report}"))
    };
    let ends = ["opened", "proof_checked", "committed"].map(on_origin);
    assert!(ends.is_sorted() && ends[0] > 0.0, "{ends:?}");
    let page = shell.read("r.html");
    assert!(page.matches("<svg").count() >= 3 && !page.contains("http"), "{page}");
}

#[test]
fn every_setting_runs_without_a_wrong_answer_on_one_growing_chain() {
    let shell = shell();
    let run = |settings: &str| {
        let sets: String = settings.split_whitespace().map(|s| format!(" --set {s}")).collect();
        let report = shell.json(&format!("bench w.toml --cluster c/client.toml --json{sets}"));
        assert_clean(&report);
        report
    };
    run("");
    run("");
    run("key_shape=ascending key_skew=1.2 txs_per_write=[1,7,100] batch_jitter=0.5 pipeline=0");
    run("key_shape=descending witness=batch revert_share=0.3 roots_every=2 pipeline=3");
    run("key_shape=clustered divergent_share=0.5 start_spread_ms=5 notes_per_tx=0.3");
    run("execution=transfers round_trip_ms=10 link_mbit_s=100");
    // Only a published block can be named by its digests.
    for publish in [true, false] {
        let echoed =
            run(&format!("execution=transfers validators=4 echo_share=0.75 publish={publish}"));
        assert_eq!(echoed["fetches"]["validation"]["executions"], 4, "{echoed}");
        assert_eq!(echoed["operations"]["validation"]["answered"], 4 * 4, "{echoed}");
    }
    run("revert_share=0.3 replay_reverts=true txs_per_write=[7] failover=false");
    run("execution=transfers key_shape=clustered divergent_share=0.5 history_readers=1 \
         history_depth=3 reorg_every=2 racers=2 finalize_lag=4");
    run("txs_per_block=[0,1] validators=0 reads_per_write=0 abandon_share=0.5");
    let busy = run("witness=sequential replayers=2 history_readers=2 history_depth=3 \
                    history_reads_per_s=1000 bulk_forks=1 bulk_leaves=[10,500] slots=8");
    assert!(busy["replays"].as_u64().unwrap() > 0, "{busy}");
    let raced = run("reorg_every=1 reorg_depth=[1,2] racers=3 finalize_lag=4");
    assert!(raced["rewinds"].as_u64().unwrap() > 0, "{raced}");
    assert!(raced["refusals"]["stale_base"].as_u64().unwrap() >= 2 * 4, "{raced}");
    for more in
        ["replayers=1 history_readers=2 history_depth=3", "pipeline=0", "execution=transfers"]
    {
        let ahead = run(&format!("ahead=2 finalize_lag=4 {more}"));
        assert_eq!(ahead["blocks_committed"], 4, "{ahead}");
        assert_eq!(ahead["operations"]["seal"]["answered"], 4, "{ahead}");
    }
}

#[test]
fn a_run_that_loses_its_proposals_fails_and_still_gives_its_report() {
    let shell = Shell::with_cluster("--voters 1 --leaves 20000");
    shell.write("w.toml", SMALL);
    let line = "bench w.toml --cluster c/client.toml --json --set ahead=2 --set pace=clock \
                --set slot_period_ms=1000 --set slots=12";
    let progress = std::fs::File::create(shell.path("progress")).unwrap();
    let run = shell.command(line).stderr(progress).spawn().unwrap();
    eventually("a slot has run", || shell.read("progress").contains("slot 1/12"));
    shell.kill("c/node-1/pid");
    shell.ok("cluster up --dir c");
    let output = run.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).expect("there is no report");
    assert_eq!((output.status.code(), &report["wrong"]), (Some(1), &json!(0)));
    assert!(report["broke_off"].as_str().unwrap().contains("fork_not_found"), "{report}");
    assert!(shell.read("progress").contains("fork_not_found"));
}

#[test]
fn a_wrong_path_is_reported_and_fails_the_run() {
    let line = "bench w.toml --cluster c/client.toml --json --plant-wrong-answers";
    let output = shell().output(line, b"");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(report["wrong"].as_u64().unwrap() > 0, "{report}");
    assert!(report["wrong_examples"][0].as_str().unwrap().contains("Path"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_plausible_lie_is_caught() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let workload: Workload = toml::from_str(SMALL).unwrap();
    let workload = Workload { slots: 1, witness: forkwood_bench::WitnessMode::Batch, ..workload };
    let lie = |kind: &str, answer: &mut Answer| match (kind, answer) {
        ("link", Answer::Leaf(Some(leaf))) => leaf.next_index.0 += 1,
        ("low leaf", Answer::LowLeaf(low)) if !low.present => low.index.0 += 1,
        ("find", Answer::Find(found)) => found[0] = None,
        ("witness", Answer::Batch(batch)) => batch.low_leaves[0].path[3] = Field::ZERO,
        ("roots, alike on every fork", Answer::Roots(trees)) => trees[1].root = Field::from(1),
        _ => {}
    };
    for kind in ["no lie", "link", "low leaf", "find", "witness", "roots, alike on every fork"] {
        let tamper = Arc::new(move |answer: &mut Answer| lie(kind, answer));
        let options = Options { tamper: Some(tamper), ..Options::default() };
        let report = forkwood_bench::run(&workload, &config, &options).await.unwrap();
        assert_eq!(report.wrong > 0, kind != "no lie", "{kind}: {report}");
    }
}

/// The reference sees a few answers in a thousand, so these must be caught without it.
#[tokio::test(flavor = "multi_thread")]
async fn a_single_false_value_link_or_low_leaf_is_caught() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let workload = Workload { slots: 1, validators: 200, ..toml::from_str(SMALL).unwrap() };
    let lie = |kind: &str, answer: &mut Answer| match (kind, answer) {
        ("value", Answer::Leaf(Some(leaf))) if !leaf.value.is_zero() => {
            leaf.value = Field::from_noise(1);
            true
        }
        ("link", Answer::Leaf(Some(leaf))) if !leaf.next_key.is_zero() => {
            leaf.next_index.0 ^= 1;
            true
        }
        ("low leaf", Answer::LowLeaf(low)) if !low.present => {
            low.index.0 = 0;
            true
        }
        _ => false,
    };
    for kind in ["value", "link", "low leaf"] {
        let chances = AtomicU64::new(0);
        let tamper = Arc::new(move |answer: &mut Answer| {
            if lie(kind, &mut answer.clone()) && chances.fetch_add(1, Relaxed) == 1000 {
                lie(kind, answer);
            }
        });
        let options = Options { tamper: Some(tamper), ..Options::default() };
        let report = forkwood_bench::run(&workload, &config, &options).await.unwrap();
        let is_unsampled = |example: &String| example.starts_with("on block");
        assert!(report.wrong_examples.iter().any(is_unsampled), "{kind}: {report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_take_a_few_round_trips_with_prefetching_and_one_a_miss_without() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let usual = Workload {
        execution: Execution::Transfers,
        key_skew: 1.2,
        txs_per_block: Span::Exactly(200),
        ..toml::from_str(SMALL).unwrap()
    };
    // A validator waits 100 ms for a list to reach its server, which a busy machine can exceed.
    let options = Options { awaits_key_lists: true, ..Options::default() };
    let fetches = async |workload: Workload| {
        let report = json!(forkwood_bench::run(&workload, &config, &options).await.unwrap());
        assert_clean(&report);
        ["build", "validation"].map(|kind| {
            let of_kind = &report["fetches"][kind];
            ["executions", "round_trips", "misses"].map(|key| of_kind[key].as_u64().unwrap())
        })
    };
    let [[builds, round_trips, misses], [validations, loads, validators_misses]] =
        fetches(usual.clone()).await;
    assert_eq!((round_trips, misses, validators_misses), (2 * builds, 0, 0));
    assert!((validations..=2 * validations).contains(&loads), "{loads} for {validations}");
    // One transfer's four reads, the list in two steps, and a dry run of two levels.
    let [_, [validations, round_trips, misses]] =
        fetches(Workload { divergent_share: 1.0, ..usual.clone() }).await;
    assert!((1..=4 * validations).contains(&misses), "{misses} for {validations}");
    assert!(round_trips <= (4 + 2 + 2) * validations, "{round_trips} for {validations}");
    let unfetched = Workload { prefetch: false, slots: 1, ..usual };
    for [executions, round_trips, misses] in fetches(unfetched).await {
        assert!(round_trips == misses && misses > 400 * executions, "{round_trips}, {misses}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_value_that_all_executors_read_alike_is_caught_by_the_reference() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let small: Workload = toml::from_str(SMALL).unwrap();
    let workload = Workload { slots: 1, execution: Execution::Transfers, ..small };
    let tamper = Arc::new(|answer: &mut Answer| {
        if matches!(answer, Answer::Values(v) if v[0].is_some_and(|v| v.word(3) % 16 == 1)) {
            *answer = Answer::Values([Some(Field::from(1))].into());
        }
    });
    let options = Options { tamper: Some(tamper), ..Options::default() };
    let report = forkwood_bench::run(&workload, &config, &options).await.unwrap();
    assert_eq!(report.missed_slots, 0, "{report}");
    assert!(report.wrong_examples[0].contains("Roots gave"), "{report}");
}

#[test]
fn a_run_that_the_reference_cannot_check_fails() {
    let shell = Shell::new();
    shell.write("w.toml", SMALL);
    shell.fails("bench w.toml --history-blocks 1", &["the reference checked 0 answers"]);
}

#[test]
fn no_slot_waits_for_a_validator_whose_base_was_pruned_before_it_began() {
    let shell = Shell::new();
    shell.write("w.toml", SMALL);
    let late = "bench w.toml --history-blocks 1 --set start_spread_ms=1000";
    shell.fails(late, &["the reference checked 0 answers"]);
}

#[test]
fn empty_blocks_do_not_fill_the_window() {
    let shell = shell();
    let empty = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    shell.script(CLUSTER, &empty.iter().cycle().take(2 * 25).cloned().collect::<Vec<_>>());
    let report = shell.json(&format!("bench w.toml {CLUSTER} --json"));
    assert_eq!(report["window_full"], false);
    let report = shell.json(&format!("bench w.toml {CLUSTER} --json --fill-window"));
    // The window of 12 and 8 more, of which the first run made 7.
    assert_eq!((&report["window_full"], &report["filled_blocks"]), (&true.into(), &13.into()));
}

#[track_caller]
fn assert_only_server_4_is_excused(report: &Value, excuse: &str) {
    let rows = report["per_slot"].as_array().unwrap().iter();
    let excused: Vec<_> = rows.map(|row| row["excused"].clone()).collect();
    assert_eq!(excused, vec![json!({ "4": excuse }); 4]);
    let note = format!("server 4 was {excuse}, so 4 slots did not wait for it");
    assert!(report["notes"].as_array().unwrap().contains(&note.into()), "{report}");
}

#[test]
fn a_dead_server_is_named_and_not_waited_for() {
    let shell = Shell::with_cluster("--leaves 20000 --followers 1");
    shell.write("w.toml", SMALL);
    shell.kill("c/node-4/pid");
    let report = shell.json(&format!("bench w.toml {CLUSTER} --json"));
    assert_clean(&report);
    assert_only_server_4_is_excused(&report, "silent");
}

#[test]
fn a_server_that_has_yet_to_copy_the_state_is_named_and_not_waited_for() {
    let shell = Shell::with_cluster("--leaves 20000 --followers 1");
    shell.write("w.toml", SMALL);
    shell.kill("c/node-4/pid");
    std::fs::rename(shell.path("c/node-4/data"), shell.path("lost")).unwrap();
    // It dials its peers where nothing listens, so it answers clients and never gets a state.
    let [nowhere] = crate::support::free_addresses();
    let mut config: toml::Table = shell.read("c/node-4/server.toml").parse().unwrap();
    let dial = ["1", "2", "3"].map(|id| (id.into(), nowhere.clone().into()));
    config.insert("dial".into(), toml::Table::from_iter(dial).into());
    shell.write("c/node-4/server.toml", config.to_string());
    let mut joiner = shell.serve("c/node-4");
    eventually("it says that it is joining", || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        String::from_utf8_lossy(&status).replace(' ', "").contains(r#""joining":true"#)
    });
    let report = shell.json(&format!("bench w.toml {CLUSTER} --json"));
    assert_clean(&report);
    assert_eq!(report["unfinished_slots"], 0);
    assert_only_server_4_is_excused(&report, "joining");
    drop(joiner.stdin.take());
    joiner.wait().unwrap();
}

#[test]
fn each_client_has_an_identity_of_its_own() {
    let shell = shell();
    let line = format!("bench w.toml {CLUSTER} --set pace=clock --set abandon_share=1");
    let mut run = shell.command(&line).spawn().unwrap();
    eventually("the forks have the clients' names", || {
        let forks = shell.ok(&format!("forks {CLUSTER} --json"));
        forks.contains("bench-builder-")
            && (0..6).all(|n| forks.contains(&format!("validator-{n}")))
    });
    let pid = Pid::from_child(&run);
    kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(1));
}

#[test]
fn several_processes_give_one_merged_report() {
    let shell = shell();
    let meet = forkwood_cluster::local::free_address().unwrap();
    let line = |process, more: &str| {
        let team = format!("--meet {meet} --processes 3 --process {process}");
        format!("bench w.toml --cluster c/client.toml --json {team} --set racers=2 {more}")
    };
    let report = std::thread::scope(|scope| {
        for process in [1, 2] {
            let (shell, line) = (&shell, line(process, ""));
            scope.spawn(move || assert_eq!(shell.ok(&line), ""));
        }
        shell.json(&line(0, ""))
    });
    assert_clean(&report);
    assert_eq!(report["generator_processes"], 3);
    assert_eq!(report["refusals"]["stale_base"], 4, "one loser a slot: {report}");

    std::thread::scope(|scope| {
        scope.spawn(|| shell.fails(&line(1, "--set seed=2"), &["another workload"]));
        shell.fails(&line(0, ""), &["process 1", "another workload"]);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_goes_on_without_a_lost_builder_and_a_lost_validator() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let workload: Workload = toml::from_str(SMALL).unwrap();
    let meet = forkwood_cluster::local::free_address().unwrap().to_string();
    let options = |process| {
        let team = Some(Team { meet: meet.clone(), processes: 13, process });
        Options { team, ..Options::default() }
    };
    let assist = async |process| {
        let joined = Arc::new(tokio::sync::Notify::new());
        let told = joined.clone();
        let options =
            Options { progress: Arc::new(move |_| told.notify_one()), ..options(process) };
        tokio::select! {
            // Each client has a process of its own, the two builders first.
            () = joined.notified(), if [1, 8].contains(&process) => {}
            ended = forkwood_bench::assist(&workload, &config, &options) => ended.unwrap(),
        }
    };
    let (first, others) = (options(0), futures::future::join_all((1..13).map(assist)));
    let (report, _) = tokio::join!(forkwood_bench::run(&workload, &config, &first), others);
    let report = report.unwrap();
    assert_eq!((report.wrong, report.missed_slots, report.late_validators), (0, 0, 4), "{report}");
    assert_eq!((report.unfinished_slots, report.slot_ms.lower_bound), (4, true), "{report}");
    assert!(report.restarts > 0, "the lost builder was drawn to propose: {report}");
    assert_eq!(report.notes.iter().filter(|note| note.contains("was lost")).count(), 2, "{report}");
}

#[test]
fn a_recorded_run_passes_the_checker_unless_it_hides_a_commit() {
    let shell = shell();
    shell.ok("bench w.toml --cluster c/client.toml");
    let meet = forkwood_cluster::local::free_address().unwrap();
    let line = |process| {
        format!(
            "bench w.toml --cluster c/client.toml --meet {meet} --processes 2 --process {process} \
             --set racers=3 --set reorg_every=1 --set finalize_lag=4 --set history_readers=2 \
             --set history_depth=3 --fill-window --record h.jsonl"
        )
    };
    std::thread::scope(|scope| {
        scope.spawn(|| shell.ok(&line(1)));
        shell.ok(&line(0));
    });
    let checked = shell.json("chaos --check h.jsonl --json");
    for key in ["blocks", "rewinds", "forks"] {
        assert!(checked[key].as_u64().unwrap() >= 7, "{key} in {checked}");
    }

    // The second run gives its attempts the same labels as the first.
    for file in ["ahead.jsonl", "again.jsonl"] {
        shell.ok(&format!("bench w.toml --cluster c/client.toml --set ahead=2 --record {file}"));
        assert_eq!(shell.json(&format!("chaos --check {file} --json"))["pipelined_blocks"], 8);
    }

    let history = shell.read("h.jsonl");
    let kept: Vec<_> = history.lines().filter(|line| !line.contains(r#"{"commit":"#)).collect();
    shell.write("gaps.jsonl", kept.join("\n"));
    shell.fails("chaos --check gaps.jsonl", &["breaks the guarantees"]);
}

#[test]
fn a_bad_workload_is_refused_with_its_file_line_and_key() {
    let shell = Shell::new();
    shell.write("w.toml", "\u{feff}slots = 2\r\nvalidatorz = 3\r\n");
    shell.fails("bench w.toml", &["w.toml", "line 2", "validatorz"]);
    shell.fails("bench --set hold_share=2", &["hold_share"]);
}

/// One thread takes the signal, and the others answer on until that one has had a core. Where the
/// kernel does not list them, this does not wait.
fn freeze(pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    let runs = |thread: std::fs::DirEntry| {
        let status = std::fs::read_to_string(thread.path().join("status"));
        status.is_ok_and(|status| !status.contains("State:\tT"))
    };
    let threads = format!("/proc/{}/task", pid.as_raw_nonzero());
    while std::fs::read_dir(&threads).into_iter().flatten().flatten().any(runs) {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_wait_for_a_frozen_server_and_fail_are_in_the_read_times() {
    let shell = shell();
    shell.ok(&format!("admin hand-over 1 {CLUSTER}"));
    let mut config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    (config.prefer, config.liveness_ms) = (Some(config.servers[1].clone()), 3000);
    let load = "slots = 1\nvalidators = 1\nbuilders = 1\nhold_share = 0\nfailover = false\n\
        txs_per_block = 60\ntxs_per_write = [1]\npipeline = 1\n\
        initial_leaves = 20000\npace = 'flat'\nslot_period_ms = 600000\n";
    let workload: Workload = toml::from_str(load).unwrap();
    let frozen = Pid::from_raw(shell.read("c/node-2/pid").trim().parse().unwrap()).unwrap();

    let stage = Arc::new(AtomicU64::new(0));
    let passes = move |from| stage.compare_exchange(from, from + 1, Relaxed, Relaxed).is_ok();
    let begins = passes.clone();
    let progress = Arc::new(move |line: &str| _ = line.starts_with("warm-up 3/3") && begins(0));
    // The builder's last answer is its roots, so the next one is the validator's first.
    let tamper = Arc::new(move |answer: &mut Answer| {
        if matches!(answer, Answer::Roots(_)) {
            passes(1);
        } else if passes(2) {
            freeze(frozen);
        }
    });
    let options = Options { progress, tamper: Some(tamper), ..Options::default() };
    let report = forkwood_bench::run(&workload, &config, &options).await;
    kill_process(frozen, Signal::CONT).unwrap();
    let report = report.unwrap();
    assert!(report.forks_lost > 0, "the freeze missed the validator: {report}");
    assert!(report.read_ms.max >= 2000.0, "{report}");
}

#[test]
fn verifying_validators_work_out_the_proposers_roots_from_its_witness() {
    let shell = shell();
    let verify = "--set execution=transfers --set verify=true";
    for (settings, fetched, checked) in [
        ("", 24, 24),
        ("--set verify_share=0.5 --set unchecked_share=0.67", 12, 4),
        ("--set ahead=2", 24, 24),
    ] {
        let report = shell.json(&format!("bench w.toml {CLUSTER} --json {verify} {settings}"));
        assert_clean(&report);
        let counts = ["fetched", "checked"].map(|key| report["witnesses"][key].as_u64().unwrap());
        // A run that works ahead validates blocks beyond its last slot.
        assert!(
            counts == [fetched, checked] || settings.contains("ahead") && counts[1] > 0,
            "{report}"
        );
    }
}
