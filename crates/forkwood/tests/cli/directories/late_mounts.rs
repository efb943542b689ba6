//! A volume that is mounted late, or over a running server, loses nothing.

use super::{archives, assert_does_not_start, files, stop};
use crate::support::{CLUSTER, Shell, eventually};
use forkwood_store::{Options, Store};
use serde_json::json;
use std::fs;

#[test]
fn a_server_does_not_start_before_its_volumes_are_mounted() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.kill("c/node-2/pid");
    shell.commit_blocks(CLUSTER, 7..=14);
    shell.move_history_in("c/node-2");
    for volume in ["archive", "base", "layers"] {
        let (place, aside) = (shell.path("c/node-2/data").join(volume), shell.path("aside"));
        fs::rename(&place, &aside).unwrap();
        std::os::unix::fs::symlink(shell.path("nowhere"), &place).unwrap();
        assert_does_not_start(&shell, "c/node-2", "Mount");
        fs::remove_file(&place).unwrap();
        fs::create_dir(&place).unwrap();
        assert_does_not_start(&shell, "c/node-2", "Mount");
        fs::rename(&aside, &place).unwrap();
    }
    shell.ok("cluster up --dir c");
    let roots = Vec::from_iter((0..=14).map(|block| json!({"op": "roots", "block": block})));
    for answer in shell.script(CLUSTER, &roots) {
        assert!(answer.get("error").is_none(), "{answer}");
    }
}

#[test]
fn a_server_does_not_start_before_its_layers_are_mounted() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    shell.kill("c/node-2/pid");
    fs::rename(shell.path("c/node-2/data/layers"), shell.path("aside")).unwrap();
    fs::create_dir(shell.path("c/node-2/data/layers")).unwrap();
    assert_does_not_start(&shell, "c/node-2", "Mount");

    // The volume is lost, and the operator does as the message says.
    shell.vouch_for_volumes(&shell.read("c/node-2/log"));
    shell.ok("cluster up --dir c");
    stop(&shell);
    assert!(shell.ok("verify --data c/node-2/data").contains("up to block 3"));
}

#[test]
fn a_server_stops_when_a_volume_is_mounted_on_a_directory_that_it_has_made() {
    let shell = Shell::with_cluster("--voters 1 --archives 1");
    shell.kill("c/node-2/pid");
    for volume in ["archive", "base", "layers"] {
        let data = shell.path("c/node-2/data");
        fs::remove_dir_all(&data).unwrap();
        let mut server = shell.serve("c/node-2");
        eventually("it has copied the state", || shell.read("c/node-2/log").contains("copied"));
        fs::rename(data.join(volume), shell.path(volume)).unwrap();
        fs::create_dir_all(data.join(volume)).unwrap();
        eventually("it stops", || server.try_wait().unwrap().is_some());
        assert!(shell.read("c/node-2/log").contains(&format!("{volume} was mounted over")));
    }
}

#[test]
fn a_server_stops_when_its_path_leads_nowhere_any_more() {
    let shell = Shell::with_cluster("--voters 1");
    stop(&shell);
    let mut server = shell.serve("c/node-1");
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    fs::rename(shell.path("c/node-1/data"), shell.path("hidden")).unwrap();
    eventually("it stops", || server.try_wait().unwrap().is_some());
    assert!(shell.read("c/node-1/log").contains("mounted over"));
}

/// The data directory is a link, so that a new target stands for a mount.
#[test]
fn a_server_that_started_on_an_empty_mount_point_stops_at_the_mount_and_loses_nothing() {
    let shell = Shell::with_cluster("--archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    for (id, blocks) in [(1, 7..=10), (4, 11..=14)] {
        let (node, last) = (format!("c/node-{id}"), *blocks.end());
        let [volume, mount_point] =
            ["volume", "empty"].map(|it| shell.path(format!("{it}-{id}/data")));
        shell.sh("", &format!("mkdir volume-{id} empty-{id}"));
        let mount = |target| {
            std::os::unix::fs::symlink(target, shell.path("link")).unwrap();
            fs::rename(shell.path("link"), shell.path(&node).join("data")).unwrap();
        };
        shell.kill(&format!("{node}/pid"));
        if id == 4 {
            shell.move_history_in(&node);
        }
        fs::rename(shell.path(&node).join("data"), &volume).unwrap();
        fs::create_dir(&mount_point).unwrap();
        mount(&mount_point);
        let mut server = shell.serve(&node);
        let status = || shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let ready = || String::from_utf8(status()).unwrap().matches("\"ready\":true").count();
        eventually("it has joined", || ready() == 4);
        shell.commit_blocks(CLUSTER, blocks);

        mount(&volume);
        eventually("it stops", || server.try_wait().unwrap().is_some());
        assert!(shell.read(&format!("{node}/log")).contains("mounted over"));
        shell.ok("cluster up --dir c");
        let roots = Vec::from_iter((0..=last).map(|block| json!({"op": "roots", "block": block})));
        let answers = || shell.script(CLUSTER, &roots);
        eventually("every block is read", || answers().iter().all(|it| it.get("error").is_none()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_store_changes_nothing_on_a_volume_that_is_mounted_over_it() {
    let shell = Shell::new();
    shell.commit_blocks("--data volume --history-blocks 2", 1..=3);
    shell.commit_blocks("--data below --history-blocks 2", 1..=3);
    let data = shell.path("data");
    std::os::unix::fs::symlink("below", &data).unwrap();
    let store = Store::open(&data, Options::default()).unwrap();
    store.prune().await.unwrap();

    let before = files(&shell, "volume");
    std::os::unix::fs::symlink("volume", shell.path("link")).unwrap();
    fs::rename(shell.path("link"), &data).unwrap();
    let committed = store.commit(&mut store.fork(None).unwrap(), Vec::new()).await;
    drop(store);
    assert!(files(&shell, "volume") == before);
    assert!(committed.unwrap_err().message.contains("mounted over"));
}

/// Its data directory is empty, and its history of blocks 0 to 5 is in `volume`.
fn emptied_archive() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    eventually("it has archived them", || archives(&shell, "folded") == 5);
    shell.kill("c/node-2/pid");
    shell.move_history_in("c/node-2");
    fs::rename(shell.path("c/node-2/data/archive"), shell.path("volume")).unwrap();
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    fs::create_dir(shell.path("c/node-2/data")).unwrap();
    shell
}

#[test]
fn an_emptied_archive_has_all_blocks_after_its_volume_is_mounted_late() {
    let shell = emptied_archive();
    let history = shell.path("c/node-2/data/archive");
    fs::create_dir(&history).unwrap();
    assert_does_not_start(&shell, "c/node-2", "on which nothing is mounted");
    fs::rename(shell.path("volume"), &history).unwrap();
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 7..=12);
    let roots = Vec::from_iter((0..=12).map(|block| json!({"op": "roots", "block": block})));
    let answers = || shell.script(CLUSTER, &roots);
    eventually("every block is read", || answers().iter().all(|it| it.get("error").is_none()));
}

fn emptied_archive_with_a_link() -> Shell {
    let shell = emptied_archive();
    let history = shell.path("mount-point");
    fs::create_dir(&history).unwrap();
    std::os::unix::fs::symlink(&history, shell.path("c/node-2/data/archive")).unwrap();
    shell
}

/// An emptied archive, which has stopped for the late volume that its link leads to. Its blocks 7 to
/// 11 are in `below`.
fn archive_with_a_late_volume() -> Shell {
    let shell = emptied_archive_with_a_link();
    let (archive, history) = (|key| archives(&shell, key), shell.path("mount-point"));
    shell.write("mount-point/new", "");
    let mut server = shell.serve("c/node-2");
    eventually("it has copied the state", || shell.read("c/node-2/log").contains("copied"));
    shell.commit_blocks(CLUSTER, 7..=12);
    eventually("it has archived them", || archive("folded") == 11);

    fs::rename(&history, shell.path("below")).unwrap();
    fs::rename(shell.path("volume"), &history).unwrap();
    eventually("it stops", || server.try_wait().unwrap().is_some());
    assert!(shell.read("c/node-2/log").contains("archive was mounted over"));
    shell
}

#[test]
fn an_emptied_archive_has_all_blocks_after_a_late_mount_behind_a_link() {
    let shell = emptied_archive_with_a_link();
    let mut server = shell.serve("c/node-2");
    eventually("it stops", || server.try_wait().unwrap().is_some());
    assert!(shell.read("c/node-2/log").contains("nothing is mounted on it"));
    shell.commit_blocks(CLUSTER, 7..=12);
    fs::rename(shell.path("volume"), shell.path("mount-point")).unwrap();
    shell.ok("cluster up --dir c");
    let answers = shell.script(CLUSTER, &[json!({"op": "roots", "block": 8})]);
    assert!(answers[0].get("error").is_none(), "it lacks a block");
}

#[test]
fn a_new_archive_stops_when_a_volume_is_mounted_on_its_history_and_takes_both_parts_together() {
    let shell = archive_with_a_late_volume();
    shell.sh("below", "mv [0-9]* ../mount-point && mv orders/* ../mount-point/orders");
    shell.ok("cluster up --dir c");
    let roots = Vec::from_iter((0..=12).map(|block| json!({"op": "roots", "block": block})));
    let answers = || shell.script(CLUSTER, &roots);
    eventually("every block is read", || answers().iter().all(|it| it.get("error").is_none()));
    for block in 1..=12 {
        shell.ok(&format!("witness get {CLUSTER} --block {block} --to w"));
    }
}
