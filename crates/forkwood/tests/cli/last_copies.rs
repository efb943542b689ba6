//! No command sheds a copy of an extent or an old block unasked, and the status shows those that are gone.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::{Value, json};
use std::process::Child;

pub fn until_status(shell: &Shell, id: u64, key: &str, value: Value) {
    eventually(&format!("server {id} has {key} = {value}"), || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        let mut servers = status["servers"].as_array().into_iter().flatten();
        servers.any(|server| server["id"] == id && server[key] == value)
    });
}

pub fn until_archived(shell: &Shell, id: u64, last: u64) {
    until_status(shell, id, "archived", json!([{"first": 0, "last": last}]));
}

/// Each holder has every extent, so none can take over from another.
fn three_full_holders() -> Shell {
    let shell = Shell::with_cluster("--holders 3 --leaves 20000");
    shell.until_spread_over(4..=6);
    shell
}

#[test]
fn a_voter_is_replaced_only_once_its_copy_has_its_extents_elsewhere() {
    let (shell, [address]) = (Shell::with_cluster("--parts 2 --leaves 20000"), free_addresses());
    let in_its_copy = shell.extents_in("c/node-1") + shell.extents_in("c/node-4");
    shell.ok(&format!("issue server {address} --voter --dir c"));
    let mut newcomer = shell.serve("c/node-7");
    shell.ok(&format!("admin replace-voter 1 7 {address} {CLUSTER}"));
    assert_eq!(shell.extents_in("c/node-4"), in_its_copy);
    newcomer.wait().unwrap();
}

#[test]
fn only_its_own_option_lets_a_holder_go() {
    let shell = three_full_holders();
    shell.fails(&format!("admin remove 4 --yes {CLUSTER}"), &["no room for 3 copies"]);
    shell.fails(&format!("admin remove 4 --drop-history {CLUSTER}"), &["no room for 3 copies"]);
    shell.ok(&format!("admin remove 4 --drop-copies {CLUSTER}"));
}

#[test]
fn a_silent_holder_never_goes_unasked_nor_unless_a_majority_of_the_copies_is_left() {
    let shell = three_full_holders();
    shell.kill("c/node-4/pid");
    shell.fails(&format!("admin remove 4 {CLUSTER}"), &["no room for 3 copies"]);
    shell.ok(&format!("admin remove 4 --drop-copies {CLUSTER}"));
    shell.kill("c/node-5/pid");
    shell.fails(&format!("admin remove 5 {CLUSTER}"), &["no room"]);
    shell.fails(&format!("admin remove 5 --drop-copies {CLUSTER}"), &["1 of the 2 copies"]);
}

#[test]
fn an_archive_is_removed_only_once_another_has_its_blocks() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    let roots = || shell.script(CLUSTER, &[json!({"op": "roots", "block": 1})]);
    let before = roots();
    assert!(before[0].get("error").is_none(), "{before:?}");
    let remove = format!("admin remove 2 {CLUSTER}");
    shell.fails(&format!("{remove} --drop-copies"), &["has old blocks", "--drop-history"]);

    // The new archive is ready, but has nobody to copy the history from.
    shell.kill("c/node-2/pid");
    until_status(&shell, 1, "folded", json!(5));
    shell.ok(&format!("issue server {} --archive --dir c", free_addresses::<1>()[0]));
    let mut new = shell.serve("c/node-3");
    until_status(&shell, 3, "ready", json!(true));
    shell.fails(&remove, &["does not answer", "block 0"]);

    let mut old = shell.serve("c/node-2");
    until_archived(&shell, 3, 6);
    eventually("it has the orders", || shell.read("c/node-3/log").contains("has the order"));
    shell.ok(&remove);
    old.wait().unwrap();
    assert_eq!(roots(), before);
    shell.ok(&format!("admin remove 3 --drop-history {CLUSTER}"));
    new.wait().unwrap();
}

#[test]
fn a_dead_holders_extents_are_short_also_for_a_leader_that_has_never_heard_it() {
    let shell = three_full_holders();
    let total = shell.status()["extents"]["total"].clone();
    shell.kill("c/node-4/pid");
    assert_eq!(shell.until_short(), total);
    shell.ok("cluster down --dir c");
    let _others = [1, 2, 3, 5, 6].map(|id| shell.serve(&format!("c/node-{id}")));
    [5, 6].into_iter().for_each(|id| until_status(&shell, id, "ready", json!(true)));
    assert_eq!(shell.until_short(), total);
    let mut holder = shell.serve("c/node-4");
    shell.until_spread_over(4..=6);
    holder.wait().unwrap();
}

/// The last server is the only archive, and is killed once it alone has the first blocks.
fn killed_archive(voters: u64) -> Shell {
    let shell = Shell::with_cluster(&format!("--voters {voters} --archives 1 --history-blocks 2"));
    shell.commit_blocks(CLUSTER, 1..=6);
    (1..=voters + 1).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    shell.kill(&format!("c/node-{}/pid", voters + 1));
    shell
}

#[test]
fn an_archive_that_runs_without_its_volume_is_not_taken_for_an_empty_one() {
    let shell = killed_archive(1);
    shell.move_history_in("c/node-2");
    std::fs::rename(shell.path("c/node-2/data"), shell.path("unmounted")).unwrap();
    let mut archive = shell.serve("c/node-2");
    until_status(&shell, 2, "ready", json!(true));
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["not mounted", "block 0"]);
    shell.ok(&format!("admin remove 2 --drop-history {CLUSTER}"));
    archive.wait().unwrap();
}

/// Starts a stopped archive as a voter that has yet to be added, and gives its address.
pub fn serve_as_voter(shell: &Shell, dir: &str) -> (Child, String) {
    let path = shell.path(dir).join("server.toml");
    let config = std::fs::read_to_string(&path).unwrap().replace("archive = true\n", "");
    let config = config.replace("takes_clients = false\n", "");
    std::fs::write(&path, config.replace("\"follower\"", "\"voter\"")).unwrap();
    let config = forkwood_server::ServerConfig::read_upgraded(&path).unwrap();
    let voter = shell.serve(dir);
    eventually("it has started", || shell.read(&format!("{dir}/log")).contains("listening"));
    (voter, config.member().unwrap().address.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_archive_replaces_a_voter_only_once_the_holders_have_folded_as_far() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 20000 --history-blocks 2");
    shell.until_spread_over(2..=4);
    shell.ok("cluster add --dir c --archive");
    shell.ok(&format!("admin set lease_ms=300000 {CLUSTER}"));
    let client = forkwood_access::target::connect(&shell.path("c/client.toml")).await.unwrap();
    let holds_the_floor = client.on(1).fork(None).await.unwrap();
    shell.commit_blocks(CLUSTER, 1..=12);
    until_status(&shell, 5, "folded", json!(11));
    shell.kill("c/node-5/pid");
    let (mut voter, address) = serve_as_voter(&shell, "c/node-5");
    let replace = format!("admin replace-voter 1 5 {address} {CLUSTER}");
    for option in ["", "--drop-copies"] {
        shell.fails(&format!("{replace} {option}"), &["servers [5]", "layers"]);
    }

    holds_the_floor.close().await;
    until_status(&shell, 1, "folded", json!(11));
    shell.ok(&replace);
    voter.wait().unwrap();
}

#[test]
fn no_server_goes_unasked_while_an_extent_cannot_be_read() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --holders 3 --leaves 20000");
    shell.until_spread_over(3..=5);
    shell.ok("cluster add --dir c --holder");
    (2..=5).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    eventually("the extents are unreadable", || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        status["extents"]["unreadable"].as_u64() > Some(0)
    });
    for id in [2, 6] {
        shell.fails(&format!("admin remove {id} {CLUSTER}"), &["can be read", "--drop-copies"]);
    }
    shell.ok(&format!("admin remove 2 --drop-copies {CLUSTER}"));
}

#[test]
fn an_archive_that_has_become_a_voter_keeps_its_history_too() {
    let shell = killed_archive(3);
    let (mut voter, address) = serve_as_voter(&shell, "c/node-4");
    shell.ok(&format!("admin add-voter 4 {address} {CLUSTER}"));
    shell.fails(&format!("admin remove 4 {CLUSTER}"), &["has old blocks", "block 0"]);
    voter.wait().unwrap();
}

#[test]
fn a_holder_that_is_stopped_right_after_its_drain_is_not_shown_as_ready() {
    let shell = Shell::with_cluster("--voters 1 --holders 3");
    until_status(&shell, 2, "ready", json!(true));
    let drain = format!("admin drain 2 {CLUSTER}");
    eventually("it is drained", || shell.output(&drain, b"").status.success());
    shell.kill("c/node-2/pid");
    let row = &shell.status()["servers"][1];
    assert!(row["id"] == 2 && row["ready"] != true, "{row}");
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_without_the_holders_layers_are_not_ready_and_do_not_let_a_follower_go() {
    let shell = Shell::with_cluster("--followers 1 --holders 3 --leaves 20000 --history-blocks 2");
    shell.until_spread_over(5..=7);
    (8..=9).for_each(|_| drop(shell.ok("cluster add --dir c --archive")));
    shell.ok(&format!("admin set lease_ms=300000 {CLUSTER}"));
    let client = forkwood_access::target::connect(&shell.path("c/client.toml")).await.unwrap();
    let holds_the_floor = client.on(4).fork(None).await.unwrap();
    shell.commit_blocks(CLUSTER, 1..=6);
    let _voters = [(1, 8), (2, 9)].map(|(old, id)| {
        until_status(&shell, id, "folded", json!(5));
        shell.kill(&format!("c/node-{id}/pid"));
        let (voter, address) = serve_as_voter(&shell, &format!("c/node-{id}"));
        shell.ok(&format!("admin replace-voter {old} {id} {address} --drop-copies {CLUSTER}"));
        voter
    });
    let why = "it lacks the layers of blocks 1 to 5, and the holders have yet to fold those";
    until_status(&shell, 8, "waiting_for", json!(why));
    until_status(&shell, 8, "ready", json!(false));
    shell.ok(&format!("admin hand-over 8 {CLUSTER}"));
    shell.kill("c/node-3/pid");
    shell.fails(&format!("admin remove 4 {CLUSTER}"), &["layers", "must stay"]);

    let mut third = shell.serve("c/node-3");
    holds_the_floor.close().await;
    shell.commit_blocks(CLUSTER, 7..=12);
    until_status(&shell, 8, "ready", json!(true));
    shell.ok(&format!("admin remove 4 {CLUSTER}"));
    third.wait().unwrap();
}
