//! `forkwood bench` audits all of a run that is far longer than the history window.

use crate::bench_runs::{SMALL, assert_clean, shell};
use crate::support::CLUSTER;
use forkwood_bench::{Execution, Options, Workload};
use forkwood_client::ClientConfig;
use forkwood_trees::{Answer, Field};
use serde_json::Value;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[tokio::test(flavor = "multi_thread")]
async fn lies_in_slots_that_are_pruned_long_before_the_end_are_caught() {
    let shell = shell();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    for execution in [Execution::Batches, Execution::Transfers] {
        let workload = Workload { slots: 40, execution, ..toml::from_str(SMALL).unwrap() };
        let lies = Arc::new(AtomicBool::new(true));
        let still_lies = lies.clone();
        // Between two slots, so that the executors of each block all err alike.
        let progress = Arc::new(move |line: &str| {
            still_lies.fetch_and(!line.starts_with("slot 10/"), Relaxed);
        });
        let tamper = Arc::new(move |answer: &mut Answer| match answer {
            Answer::Path(path) if lies.load(Relaxed) => path[0] = Field::from(1),
            Answer::Values(v) if lies.load(Relaxed) && v[0].is_some() => {
                *v = [Some(Field::from(1))].into();
            }
            _ => {}
        });
        let options = Options { progress, tamper: Some(tamper), ..Options::default() };
        let report = forkwood_bench::run(&workload, &config, &options).await.unwrap();
        let is_the_references = |example: &String| example.starts_with("after ");
        assert!(report.wrong_examples.iter().any(is_the_references), "{report}");
    }
}

#[test]
fn planted_answers_fail_a_long_run_of_transfers() {
    let settings = "--set execution=transfers --set slots=20 --plant-wrong-answers";
    let output = shell().output(&format!("bench w.toml {CLUSTER} --json {settings}"), b"");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(report["wrong_examples"][0].as_str().unwrap().contains("Roots gave"), "{report}");
}

#[test]
fn the_report_counts_what_was_read_early_and_what_went_unchecked() {
    let shell = shell();
    let run = |settings: &str| {
        let report = shell.json(&format!("bench w.toml {CLUSTER} --json {settings}"));
        assert_clean(&report);
        ["views_read_early", "samples", "samples_unchecked"]
            .map(|key| report["audited"][key].as_u64().unwrap())
    };
    let [early, samples, unchecked] = run("");
    assert!((early, unchecked) == (0, 0) && samples > 0, "the window holds this whole run");
    for more in ["--set execution=transfers --set ahead=2", "--set reorg_every=3"] {
        let [early, ..] = run(&format!("--set slots=30 --set finalize_lag=4 {more}"));
        assert!(early > 0, "{more}");
    }
    // Every slot has more views than its share of the budget.
    let [early, samples, unchecked] = run("--set slots=30 --set builders=20 --set txs_per_block=5");
    assert!(early > 0 && 0 < unchecked && unchecked < samples, "{early}, {unchecked}, {samples}");
}
