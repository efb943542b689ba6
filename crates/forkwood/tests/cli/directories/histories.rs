//! An archive's history outlives its data directory.

use super::{archives, stop};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::{Value, json};

/// Only server 2, which is dead, has the blocks before 7.
pub fn with_a_dead_archive() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    eventually("it has archived them", || archives(&shell, "folded") == 7);
    shell.kill("c/node-2/pid");
    shell
}

pub fn error_at_block_3(shell: &Shell, cluster: &str) -> Value {
    shell.script(cluster, &[json!({"op": "roots", "block": 3})])[0]["error"].clone()
}

#[test]
fn an_only_archives_history_outlives_its_data_directory() {
    let shell = with_a_dead_archive();
    for empty in ["rm -r data", "rm -r data/*", "mv data aside"] {
        shell.sh("c/node-2", empty);
        shell.ok("cluster up --dir c");
        assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null, "the history is lost");
        shell.ok(&format!("witness get {CLUSTER} --block 3 --to w"));
        stop(&shell);
    }
    shell.sh("c", "rm -r node-2/aside && mv node-2 ../moved");
    assert_eq!(error_at_block_3(&shell, "--data moved/data"), Value::Null);
}

#[test]
fn so_does_a_restored_archives() {
    let (shell, [voter, archive]) = (with_a_dead_archive(), free_addresses());
    stop(&shell);
    shell.ok(&format!("init --dir new --voters {voter}"));
    shell.ok(&format!("issue server {archive} --archive --offline --dir new"));
    shell.sh("new", "cp node-1/genesis.toml node-2/");
    for command in ["restore --from c/node-2/data", "found"] {
        (1..=2)
            .for_each(|id| _ = shell.ok(&format!("{command} --config new/node-{id}/server.toml")));
    }
    shell.sh("new/node-2", "rm -r data");
    let _servers = ["new/node-1", "new/node-2"].map(|dir| shell.serve(dir));
    let cluster = "--cluster new/client.toml";
    let status =
        || String::from_utf8(shell.output(&format!("status {cluster} --json"), b"").stdout);
    eventually("both serve", || status().unwrap().matches("\"ready\":true").count() == 2);
    assert_eq!(error_at_block_3(&shell, cluster), Value::Null, "the history is lost");
}

#[test]
fn an_archive_whose_whole_disk_is_late_calls_none_of_its_blocks_pruned() {
    let shell = with_a_dead_archive();
    shell.sh("c", "cp -a node-2 ../disk && rm -rf node-2/data node-2/history-of-*");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), "unavailable");
    shell.kill("c/node-2/pid");
    shell.sh("c", "rm -r node-2 && mv ../disk node-2");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null);
}

#[test]
fn nor_does_one_whose_config_does_not_say_that_it_is_an_archive() {
    let shell = with_a_dead_archive();
    shell.sh("c/node-2", "sed -i '/^archive = true/d' server.toml && rm -r data history-of-*");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), "unavailable");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["--allow-missing-history"]);
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["--drop-history"]);
    shell.kill("c/node-2/pid");
    shell.ok("adopt --no-history --data c/node-2/data");
    shell.ok("cluster up --dir c");
    eventually("it is given up", || error_at_block_3(&shell, CLUSTER) == "block_pruned");
}

#[test]
fn witnesses_that_wait_for_room_in_the_history_outlive_the_store() {
    let shell = with_a_dead_archive();
    let replace_store = "ls | grep -vxe archive -e orders | xargs rm -r";
    shell.sh(
        "c/node-2/data",
        &format!("mkdir -p orders && mv archive/orders/3 orders && {replace_store}"),
    );
    shell.ok("cluster up --dir c");
    shell.ok(&format!("witness get {CLUSTER} --block 3 --to w"));
}

#[test]
fn an_archive_finds_its_history_again_whatever_its_config_says() {
    let shell = with_a_dead_archive();
    shell.sh("c/node-2", "sed -i '/^archive = true/d' server.toml && rm -r data");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null, "the history is lost");
}

#[test]
fn the_history_of_an_archive_that_was_filled_from_a_backup_outlives_its_data_directory() {
    let shell = with_a_dead_archive();
    shell.sh("c/node-2", "cp -rL data ../../old && rm -r data");
    let restore = "restore --from old --config c/node-2/server.toml";
    shell.sh("c/node-2", "mv history-of-* ..");
    shell.ok(restore);
    shell.sh("c/node-2", "rm -r data");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null, "the history is lost");
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "rm -r data");
    shell.fails(restore, &["an earlier history of this server"]);
}

#[test]
fn an_empty_mount_point_in_the_historys_place_is_no_new_history() {
    let shell = with_a_dead_archive();
    shell.sh("c/node-2", "H=$(echo history-of-*); mv $H volume && mkdir $H");
    for empty in ["cd data && ls | grep -vx archive | xargs rm -r", "rm -r data"] {
        shell.sh("c/node-2", empty);
        let mut archive = shell.serve("c/node-2");
        eventually("it stops", || {
            let history = std::fs::read_dir(shell.path("c/node-2/data/archive"));
            assert_eq!(history.map_or(0, Iterator::count), 0, "a history is begun under the mount");
            archive.try_wait().unwrap().is_some()
        });
        let log = shell.read("c/node-2/log");
        assert!(log.contains("nothing is mounted on it"), "{log}");
    }
    shell.sh("c/node-2", "mv -T volume history-of-*");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at_block_3(&shell, CLUSTER), Value::Null);
}
