//! Only an operator's word ends or replaces a history.

use super::histories::{error_at_block_3, with_a_dead_archive};
use super::{assert_does_not_start, files, stop};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_store::{Options, Store};
use serde_json::Value;

const DATA: &str = "c/node-2/data";
const REFUSAL: &str = "adopt --no-history";
/// As by a copy that skips links, a copy that was cut short, and a volume that is not mounted.
const LOSSES: [&str; 3] = [
    "rm -r data/archive history-of-*",
    "rm -r data/archive/0",
    "rm -r data/archive/* && touch data/archive/not-mounted",
];

fn lose(shell: &Shell, loss: &str) {
    shell.sh("c", &format!("rm -r node-2 && cp -a ../sound node-2 && cd node-2 && {loss}"));
}

#[test]
fn every_opener_refuses_a_directory_that_has_lost_its_history() {
    let shell = with_a_dead_archive();
    shell.sh("c", "cp -a node-2 ../sound");
    for loss in LOSSES {
        lose(&shell, loss);
        let before = files(&shell, DATA);
        for command in ["export --to leaves", "run", "verify"] {
            shell.fails(&format!("{command} --data {DATA}"), &[REFUSAL]);
        }
        for archive in [false, true] {
            let opened = Store::open(&shell.path(DATA), Options { archive, ..Options::default() });
            assert!(opened.err().unwrap().message.contains(REFUSAL));
        }
        assert_does_not_start(&shell, "c/node-2", REFUSAL);
        shell.sh("c/node-2", "sed -i '/^archive = true/d' server.toml");
        assert_does_not_start(&shell, "c/node-2", REFUSAL);
        assert!(files(&shell, DATA) == before);
    }
    shell.ok(&format!("adopt --no-history --data {DATA}"));
    shell.ok("cluster up --dir c");
    eventually("it is given up", || error_at_block_3(&shell, CLUSTER) == "block_pruned");
}

#[test]
fn a_restore_names_that_loss_unless_another_source_makes_up_for_it() {
    let shell = with_a_dead_archive();
    stop(&shell);
    shell.sh("c", "cp -a node-2 ../sound");
    shell.ok(&format!("restore --from {DATA} --data backup"));
    // It is no server's, so no log says what it has had.
    shell.sh("", "cp -a backup bare && rm -r bare/archive");
    let sources = LOSSES.map(|loss| (loss, DATA)).into_iter().chain([("true", "bare")]);
    for (loss, source) in sources {
        lose(&shell, loss);
        let (before, restore) = (files(&shell, source), format!("restore --from {source}"));
        shell.fails(&format!("{restore} --data a"), &["blocks 0 to 6", "--allow-missing-history"]);
        let allowed = "--allow-missing-history --allow-missing-witnesses";
        let report = shell.ok(&format!("{restore} --data a {allowed}"));
        assert!(report.contains("leaves out") && report.contains("blocks 0 to 6"), "{report}");
        shell.ok(&format!("{restore} backup --data b"));
        assert_eq!(error_at_block_3(&shell, "--data b"), Value::Null);
        assert!(files(&shell, source) == before);
        shell.sh("", "rm -r a b");
    }
}

#[test]
fn found_begins_no_history_in_place_of_a_restored_one() {
    let (shell, [voter, archive]) = (with_a_dead_archive(), free_addresses());
    stop(&shell);
    shell.ok(&format!("init --dir new --voters {voter}"));
    shell.ok(&format!("issue server {archive} --archive --offline --dir new"));
    shell.sh("new", "cp node-1/genesis.toml node-2/");
    shell.ok(&format!("restore --from {DATA} --config new/node-2/server.toml"));
    shell.sh("new/node-2", "rm data/archive && mv history-of-* ..");
    let (before, found) = (files(&shell, "new/node-2"), "found --config new/node-2/server.toml");
    shell.fails(found, &[REFUSAL]);
    assert!(files(&shell, "new/node-2") == before);
    shell.sh("new", "mv history-of-* node-2");
    shell.ok(found);
    assert_eq!(error_at_block_3(&shell, "--data new/node-2/data"), Value::Null);
}

#[test]
fn every_start_moves_a_history_out_of_the_data_directory() {
    let shell = with_a_dead_archive();
    shell.ok(&format!("restore --from {DATA} --data restored"));
    for fill in [
        "cp -rL data copy && rm -r data history-of-* && mv copy data",
        "rm -r data history-of-* && mv ../../restored data",
    ] {
        shell.sh("c/node-2", fill);
        shell.ok("cluster up --dir c");
        shell.kill("c/node-2/pid");
        shell.sh("c/node-2", "rm -r data");
        shell.ok("cluster up --dir c");
        assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null, "the history is lost");
        shell.kill("c/node-2/pid");
    }
}

#[test]
fn of_two_histories_the_operator_chooses() {
    let shell = with_a_dead_archive();
    shell.sh("c/node-2", "cp -rL data copy && rm -r data");
    for aside in ["data/archive", "history-of-*"] {
        shell.sh("c/node-2", "rm -rf data && cp -r copy data");
        assert_does_not_start(&shell, "c/node-2", "a copy that followed links");
        shell.sh("c/node-2", &format!("rm -rf aside && mv {aside} aside"));
        shell.ok("cluster up --dir c");
        assert!(shell.path(DATA).join("archive").is_symlink());
        assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null);
        shell.kill("c/node-2/pid");
    }
}
