//! `forkwood run` gives the answers that Aztec's world state gave, embedded and on a cluster.

use crate::support::Shell;
use serde_json::Value;
use std::{collections::HashSet, fs::File, io::read_to_string, path::Path};

macro_rules! cases {
    ($($test:ident: $file:literal,)*) => {$(
        mod $test {
            use super::*;

            #[test]
            fn embedded() {
                check(&load($file), &Shell::new(), "--profile aztec");
            }

            #[test]
            fn on_three_servers() {
                let shell = Shell::with_cluster("--profile aztec");
                check(&load($file), &shell, "--cluster c/client.toml");
            }

            #[test]
            fn embedded_with_a_tiny_window() {
                let (case, options) = in_smallest_window(&load($file));
                check(&case, &Shell::new(), &options);
            }

            #[test]
            fn on_three_servers_with_a_tiny_window() {
                let (case, options) = in_smallest_window(&load($file));
                check(&case, &Shell::with_cluster(&options), "--cluster c/client.toml");
            }

            #[test]
            fn on_a_spread_base_with_a_tiny_window() {
                let (case, options) = in_smallest_window(&load($file));
                let shell = Shell::with_cluster(&format!("{options} --parts 2"));
                check(&case, &shell, "--cluster c/client.toml");
            }
        }
    )*};
}

cases! {
    genesis: "01-genesis.jsonl",
    append_only: "02-append-only.jsonl",
    repeated_values: "03-repeated-values.jsonl",
    nullifiers: "04-nullifiers.jsonl",
    public_data: "05-public-data.jsonl",
    sequential_witnesses: "06-sequential-witnesses.jsonl",
    batch_witnesses: "07-batch-witnesses.jsonl",
    checkpoints: "08-checkpoints.jsonl",
    commits: "09-commits.jsonl",
    rewinds: "10-rewinds.jsonl",
    refusals: "11-refusals.jsonl",
    random_1: "random-1.jsonl.gz",
    random_2: "random-2.jsonl.gz",
    random_3: "random-3.jsonl.gz",
}

fn load(name: &str) -> Vec<Value> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases").join(name);
    let file = File::open(path).unwrap();
    let text = match name.ends_with(".gz") {
        true => read_to_string(flate2::read::GzDecoder::new(file)),
        false => read_to_string(file),
    };
    text.unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn check(case: &[Value], shell: &Shell, options: &str) {
    let mut requests = case.to_vec();
    let take = |line: &mut Value| line.as_object_mut().unwrap().remove("expect").unwrap();
    let expected: Vec<_> = requests.iter_mut().map(take).collect();
    let answers = shell.script(&format!("--keep-going {options}"), &requests);
    for (at, mut answer) in answers.into_iter().enumerate() {
        let message = answer.as_object_mut().unwrap().remove("message");
        assert_eq!(answer, expected[at], "request {}: {} {message:?}", at + 1, requests[at]);
    }
}

/// The smallest history window in which the case builds the same chain, as options, and the lines
/// that still apply. Their answers then come from folded state, and from forks that pin it.
fn in_smallest_window(case: &[Value]) -> (Vec<Value>, String) {
    let (lines, window) = (2..).find_map(|window| Some((within(case, window)?, window))).unwrap();
    assert!(lines.len() * 2 > case.len(), "most of the case should be left");
    (lines, format!("--profile aztec --history-blocks {window}"))
}

/// Leaves out the lines that use a block which may be pruned, or a fork made from one by then.
fn within(case: &[Value], window: usize) -> Option<Vec<Value>> {
    // Each block's ancestors, from genesis to itself.
    let mut ancestry = vec![vec![0]];
    let (mut tip, mut greatest_height) = (0, 0);
    let (mut kept, mut forks_left_out) = (Vec::new(), HashSet::new());
    for line in case {
        let number = |value: &Value| value.as_u64().map(|number| number as usize);
        let named = number(&line["block"]).or(number(&line["to"])).and_then(|n| ancestry.get(n));
        let may_be_pruned = named.is_some_and(|chain| {
            let shared = chain.iter().zip(&ancestry[tip]).take_while(|(a, b)| a == b).count();
            let newer_blocks = ancestry.len() - 1 - chain[chain.len() - 1];
            shared + window <= greatest_height + 1 || shared < chain.len() && newer_blocks >= window
        });
        let fork = line["fork"].as_str().or(line["name"].as_str());
        let left_out = may_be_pruned || fork.is_some_and(|fork| forks_left_out.contains(fork));
        let succeeds = line["expect"].get("error").is_none();
        match (line["op"].as_str().filter(|_| succeeds), left_out) {
            (Some("commit" | "rewind"), true) => return None,
            (Some("commit"), false) => {
                ancestry.push([&ancestry[tip][..], &[ancestry.len()]].concat());
                tip = ancestry.len() - 1;
                greatest_height = greatest_height.max(ancestry[tip].len() - 1);
            }
            (Some("rewind"), false) => tip = number(&line["to"]).unwrap(),
            (Some("fork"), true) => drop(forks_left_out.insert(fork.unwrap())),
            (Some("close"), true) => drop(forks_left_out.remove(fork.unwrap())),
            _ => {}
        }
        if !left_out {
            kept.push(line.clone());
        }
    }
    Some(kept)
}
