//! Each suite of `forkwood timings` runs to its end on a small state, and gives its figures.

use crate::support::Shell;
use serde_json::Value;

/// The names of the suite's figures, after checking each figure.
fn names(suite: &str, is_measured: impl Fn(&Value) -> bool) -> String {
    let line = format!("timings {suite} --leaves 5000 --txs 100 --repeats 1 --json");
    let figures = Shell::new().json(&line);
    let name = |figure: &Value| {
        assert!(is_measured(figure), "{figure}");
        format!("{}\n", figure["what"].as_str().unwrap())
    };
    figures.as_array().unwrap().iter().map(name).collect()
}

#[test]
#[cfg(target_os = "linux")]
fn the_aztec_suite_covers_execution_the_chain_reads_and_memory() {
    let names = names("aztec --duration-ms 50", |figure| figure["value"].is_f64());
    for part in ["400 writes", "one batch", "committing", "rewinding", "one-core", "memory"] {
        assert!(names.contains(part), "{part} in {names}");
    }
}

#[test]
fn every_operation_is_timed_for_three_doors_and_four_shapes() {
    let names = names("operations", |row| row["ms"][2][3].is_f64());
    for part in ["write", "batch insert", "revert", "find note x1000, past block", "finalize"] {
        assert!(names.contains(part), "{part} in {names}");
    }
}

#[test]
fn the_lifecycle_suite_ends_with_a_copied_state_that_verifies() {
    let names = names("lifecycle --history-blocks 4", |ms| ms["value"].as_f64() > Some(0.0));
    assert!(names.contains("empty disk") && names.ends_with("verify\n"), "{names}");
}

#[test]
#[cfg(target_os = "linux")]
fn the_probe_is_answered_beside_each_neighbour() {
    let suite = "neighbours --duration-ms 50 --memory-mib 512";
    let names = names(suite, |figure| figure["value"].as_f64() > Some(0.0));
    for neighbour in ["idle server", "large inserts", "frozen", "full share", "dead holder"] {
        let probes = names.lines().filter(|name| name.starts_with("slowest"));
        assert_eq!(probes.filter(|name| name.contains(neighbour)).count(), 4, "{names}");
    }
}

#[test]
fn the_archive_suite_checks_proofs_at_each_age_and_restarts_the_archive() {
    let names = names("archive --blocks 12", |figure| figure["value"].as_f64() > Some(0.0));
    for part in ["history a block", "a proof at the oldest", "`changes` of the middle", "restart"] {
        assert!(names.contains(part), "{part} in {names}");
    }
}
