//! Another company runs a mirror as the manual says, under certificates of its own.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::{Value, json};

pub const MIRROR: &str = "--cluster m/client.toml";

/// Gives the directory of the mirror's server.
pub fn set_up(shell: &Shell) -> String {
    let [address] = free_addresses();
    shell.ok("issue client acme --role mirror --dir c");
    shell.fails(&format!("mirror {address} --of c/client.toml --dir m"), &["role (OU) `mirror`"]);
    let said = shell.ok(&format!("mirror {address} --of c/clients/acme/client.toml --dir m"));
    let config = said.split_whitespace().find(|word| word.ends_with("/server.toml")).unwrap();
    config.trim_end_matches("/server.toml").into()
}

fn status(shell: &Shell) -> Value {
    let output = shell.output(&format!("status {MIRROR} --json"), b"");
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["servers"][0].clone()
}

pub fn until_ready(shell: &Shell) {
    eventually("the mirror is ready", || status(shell)["ready"] == true);
}

/// Those of a fork of the tip, with a write that needs old leaves.
fn roots(shell: &Shell, cluster: &str) -> Value {
    let leaves = json!({"nullifiers": ["0x123456789"], "public_data": [["0x77", "0x5"]]});
    let lines = [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": leaves}),
        json!({"op": "roots", "fork": "f"}),
    ];
    let roots = shell.script(cluster, &lines).remove(2);
    assert!(roots.get("error").is_none(), "{roots}");
    roots
}

#[test]
fn a_mirror_of_a_spread_cluster_keeps_a_whole_base_and_proves_each_block() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 20000 --history-blocks 3");
    shell.commit_blocks(CLUSTER, 1..=6);
    let dir = set_up(&shell);
    let mut mirror = shell.serve(&dir);
    until_ready(&shell);
    shell.commit_blocks(CLUSTER, 7..=16);
    shell.ok(&format!("rewind --from 16 --to 15 --yes {CLUSTER}"));
    assert_eq!(roots(&shell, MIRROR), roots(&shell, CLUSTER));
    let Value::Object(row) = status(&shell) else { panic!("it has a status") };
    let counts =
        ["blocks_rehashed", "blocks_pulled", "holder_rounds"].map(|it| &row["counters"][it]);
    assert_eq!((&row["role"], counts), (&json!("mirror"), [&json!(10), &json!(0), &json!(0)]));
    eventually("it folds by itself", || status(&shell)["folded"].as_u64() >= Some(12));
    let members = shell.json(&format!("status {CLUSTER} --json"))["servers"].clone();
    assert_eq!(members.as_array().unwrap().len(), 4);

    mirror.kill().unwrap();
    mirror.wait().unwrap();
    shell.commit_blocks(CLUSTER, 17..=24);
    let _mirror = [shell.serve(&dir)];
    until_ready(&shell);
    let expected = roots(&shell, CLUSTER);
    (2..=4).for_each(|holder| shell.kill(&format!("c/node-{holder}/pid")));
    assert_eq!(roots(&shell, MIRROR), expected);
}

#[test]
fn each_side_has_its_own_identities_and_the_cluster_can_shut_a_mirror_out() {
    let shell = Shell::with_cluster("--voters 1");
    let _mirror = [shell.serve(&set_up(&shell))];
    until_ready(&shell);
    shell.ok("issue client alice --role reader --dir m");
    shell.ok(&format!("admin revoke alice {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=1);
    assert_eq!(roots(&shell, "--cluster m/clients/alice/client.toml"), roots(&shell, CLUSTER));

    shell.ok(&format!("admin revoke acme {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 2..=2);
    eventually("it is cut off", || {
        let status = status(&shell);
        status["ready"] == false && status["catching_up"] != true
    });
    assert_eq!(status(&shell)["tip"], 1);
    let forked = shell.script(MIRROR, &[json!({"op": "fork", "name": "f", "block": 1})]);
    assert!(forked[0].get("error").is_none(), "{forked:?}");
}

#[test]
fn a_mirror_turns_to_another_voter_when_its_own_dies() {
    let shell = Shell::with_cluster("--voters 3");
    let _mirror = [shell.serve(&set_up(&shell))];
    until_ready(&shell);
    shell.kill(&format!("c/node-{}/pid", status(&shell)["relay"]));
    eventually("the cluster has a tip", || {
        shell.output(&format!("tip {CLUSTER}"), b"").status.success()
    });
    shell.commit_blocks(CLUSTER, 1..=2);
    eventually("the mirror has the blocks", || status(&shell)["tip"] == 2);
    until_ready(&shell);
    assert_eq!(roots(&shell, MIRROR), roots(&shell, CLUSTER));
}

/// Also gives the directory of a stopped mirror that no log reaches back to.
fn left_behind(options: &str) -> (Shell, String) {
    let shell = Shell::with_cluster(options);
    let dir = set_up(&shell);
    let mut mirror = shell.serve(&dir);
    until_ready(&shell);
    mirror.kill().unwrap();
    mirror.wait().unwrap();
    shell.ok(&format!("admin set log_keep_bytes=1 {CLUSTER}"));
    let mut blocks = 1..;
    eventually("the log is purged", || {
        let block = blocks.next().unwrap();
        shell.commit_blocks(CLUSTER, block..=block);
        let voter = &shell.json(&format!("status {CLUSTER} --json"))["servers"][0];
        voter["counters"]["purged_entries"].as_u64() > Some(10)
    });
    (shell, dir)
}

#[test]
fn a_mirror_that_the_log_has_left_behind_catches_up_from_an_archive() {
    let (shell, dir) = left_behind("--voters 1 --archives 1");
    let mut mirror = [shell.serve(&dir)];
    eventually("the mirror is ready", || {
        assert!(mirror[0].try_wait().unwrap().is_none(), "the mirror has stopped");
        status(&shell)["ready"] == true
    });
    shell.commit_blocks(CLUSTER, 9001..=9002);
    assert_eq!(roots(&shell, MIRROR), roots(&shell, CLUSTER));
}

#[test]
fn a_mirror_that_the_log_has_left_behind_stops_until_it_gets_a_new_directory() {
    let (shell, dir) = left_behind("--voters 1");
    let mut mirror = shell.serve(&dir);
    eventually("it has stopped", || mirror.try_wait().unwrap().is_some());
    let log = shell.read(&format!("{dir}/log"));
    assert!(log.contains("move its data directory aside") && !log.contains("empty its"), "{log}");
    std::fs::rename(shell.path(&dir).join("data"), shell.path("proved")).unwrap();
    let _mirror = [shell.serve(&dir)];
    until_ready(&shell);
    assert_eq!(roots(&shell, MIRROR), roots(&shell, CLUSTER));
}

#[test]
fn a_mirror_that_has_lost_some_of_its_files_takes_no_state_on_trust() {
    let (shell, dir) = left_behind("--voters 1");
    for loss in ["chain", "chain-index orders", "base/top"] {
        shell.sh(&dir, &format!("rm log && cd data && rm -rf {loss}"));
        let mut mirror = [shell.serve(&dir)];
        eventually("it has stopped", || {
            assert_ne!(status(&shell)["ready"], true, "it serves without {loss}");
            mirror[0].try_wait().unwrap().is_some()
        });
        let log = shell.read(&format!("{dir}/log"));
        assert!(log.contains("move its data directory aside"), "{loss}: {log}");
    }
}

#[test]
fn a_first_copy_is_not_overtaken_by_a_short_log() {
    let shell = Shell::with_cluster("--voters 1 --leaves 200000");
    shell.ok(&format!("admin set log_keep_bytes=1 {CLUSTER}"));
    let dir = set_up(&shell);
    let _mirror = [shell.serve(&dir)];
    let mut blocks = (1..).step_by(3);
    while !shell.read(&format!("{dir}/log")).contains("copied the state") {
        let first = blocks.next().filter(|first| *first < 4000).expect("the copy never ended");
        shell.commit_blocks(CLUSTER, first..=first + 2);
    }
    until_ready(&shell);
    assert_eq!(roots(&shell, MIRROR), roots(&shell, CLUSTER));
}

#[test]
fn a_mirror_stops_at_a_missed_block_that_no_archive_proves() {
    let (shell, dir) = left_behind("--voters 1 --archives 1 --history-blocks 2");
    let voter = &shell.json(&format!("status {CLUSTER} --json"))["servers"][0];
    shell.ok(&format!("rewind --to {} --yes {CLUSTER}", voter["tip"].as_u64().unwrap() - 1));
    shell.commit_blocks(CLUSTER, 9001..=9008);
    eventually("the archive has caught up", || {
        let servers = &shell.json(&format!("status {CLUSTER} --json"))["servers"];
        servers[0]["tip"] == servers[1]["tip"]
    });
    // The second start must not find the copy in place.
    for _ in 0..2 {
        std::fs::remove_file(shell.path(&dir).join("log")).unwrap();
        let mut mirror = [shell.serve(&dir)];
        eventually("it has stopped", || mirror[0].try_wait().unwrap().is_some());
        let log = shell.read(&format!("{dir}/log"));
        assert!(log.contains("no archive proves block"), "{log}");
    }
}
