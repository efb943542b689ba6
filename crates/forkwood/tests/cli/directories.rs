//! No server or command replaces what is not its own, or shares a directory with another.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_disk::{Disk, Moment};
use forkwood_store::{Options, Store};
use serde_json::json;
use std::fs;

pub fn files(shell: &Shell, dir: &str) -> Moment {
    Moment::capture(&shell.path(dir)).unwrap()
}

/// Asserts that the server stops by itself with these words, and leaves its data as it was.
#[track_caller]
pub fn assert_does_not_start(shell: &Shell, dir: &str, words: &str) {
    let (data, log) = (format!("{dir}/data"), format!("{dir}/log"));
    let before = files(shell, &data);
    let mut server = shell.serve(dir);
    let is_listening = || shell.read(&log).contains("listening");
    eventually("it stops or listens", || server.try_wait().unwrap().is_some() || is_listening());
    assert!(shell.read(&log).contains(words), "{}", shell.read(&log));
    assert!(!server.wait().unwrap().success());
    assert!(files(shell, &data) == before);
}

pub fn untie(shell: &Shell, dir: &str) {
    for entry in fs::read_dir(shell.path(dir)).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("store-id-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

fn stop(shell: &Shell) {
    shell.ok("cluster down --dir c");
}

#[test]
fn a_server_without_a_state_keeps_all_others_out_of_its_directory() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("export --data b --to leaves");
    let [voter, follower, other] = free_addresses();
    shell.ok(&format!("init --dir new --voters {voter} --followers {follower}"));
    let mut waiting = shell.serve("new/node-2");
    eventually("it listens", || shell.read("new/node-2/log").contains("listening"));

    for command in ["run", "restore --from b", "import --from leaves"] {
        shell.fails(&format!("{command} --data new/node-2/data"), &["in use"]);
    }
    shell.fails("found --config new/node-2/server.toml", &["in use"]);
    shell.fails(&format!("backup {CLUSTER} --to new/node-2/data"), &["in use"]);
    let mut second: toml::Table = shell.read("new/node-2/server.toml").parse().unwrap();
    second.insert("listen".into(), other.into());
    second.remove("monitor");
    shell.write("new/node-2/second.toml", second.to_string());
    shell.fails("serve --config new/node-2/second.toml", &["in use"]);
    assert!(waiting.wait().unwrap().success());
}

#[test]
fn a_voter_that_is_rebuilt_keeps_a_second_server_out_of_its_directory_throughout() {
    let shell = Shell::with_cluster("--leaves 300000");
    shell.kill("c/node-3/pid");
    fs::remove_dir_all(shell.path("c/node-3/data")).unwrap();
    let [other] = free_addresses();
    let mut second: toml::Table = shell.read("c/node-3/server.toml").parse().unwrap();
    second.insert("listen".into(), other.into());
    second.remove("monitor");
    second.remove("pid_file");
    shell.write("c/node-3/second.toml", second.to_string());
    let assert_is_refused = || {
        shell.fails("serve --config c/node-3/second.toml --stop-with-stdin", &["in use"]);
    };

    let mut first = shell.serve("c/node-3");
    eventually("it listens", || shell.read("c/node-3/log").contains("listening"));
    std::thread::scope(|scope| {
        let waits = scope.spawn(|| {
            let hand_over = format!("admin hand-over 3 {CLUSTER}");
            eventually("it leads", || shell.output(&hand_over, b"").status.success());
        });
        while !waits.is_finished() {
            assert_is_refused();
        }
    });
    assert_is_refused();
    assert!(first.wait().unwrap().success());
}

#[test]
fn no_store_is_made_over_a_strangers_files_or_a_store_that_has_lost_its_chain() {
    let shell = Shell::new();
    shell.commit_blocks("--data store", 1..=3);
    shell.ok("export --data store --to leaves");
    fs::rename(shell.path("store/chain"), shell.path("chain")).unwrap();
    shell.ok(&format!("init --dir c --voters {}", free_addresses::<1>()[0]));
    fs::create_dir_all(shell.path("c/node-1/data/base/1")).unwrap();
    shell.write("c/node-1/data/base/1/notes.txt", "a stranger's");

    for dir in ["store", "c/node-1/data"] {
        let before = files(&shell, dir);
        shell.fails(&format!("run --data {dir}"), &["not empty", "base/"]);
        shell.fails(&format!("import --from leaves --data {dir}"), &["not empty"]);
        assert!(files(&shell, dir) == before);
    }
    shell.fails("found --config c/node-1/server.toml", &["not empty"]);
    assert_does_not_start(&shell, "c/node-1", "nothing shows that they are this server's");
    fs::rename(shell.path("chain"), shell.path("store/chain")).unwrap();
    assert!(shell.ok("verify --data store").contains("up to block 3"));
}

#[test]
fn another_clusters_data_is_not_replaced_even_if_it_is_damaged() {
    let shell = Shell::with_cluster("--voters 1 --archives 1");
    shell.ok("cluster up --dir other --voters 1");
    shell.commit_blocks("--cluster other/client.toml", 1..=2);
    shell.kill("c/node-2/pid");
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    shell.ok("backup --cluster other/client.toml --to c/node-2/data");
    assert_does_not_start(&shell, "c/node-2", "belongs to the cluster");

    fs::remove_file(shell.path("c/node-2/data/base/top/manifest")).unwrap();
    assert_does_not_start(&shell, "c/node-2", "belongs to the cluster");
    shell.write("c/node-2/data/chain", "damaged");
    assert_does_not_start(&shell, "c/node-2", "nothing shows that they are this server's");

    shell.ok("cluster down --dir other");
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    fs::rename(shell.path("other/node-1/data"), shell.path("c/node-2/data")).unwrap();
    fs::remove_file(shell.path("c/node-2/data/chain")).unwrap();
    assert_does_not_start(&shell, "c/node-2", "belongs to another cluster");
}

#[test]
fn a_follower_that_has_lost_its_own_chain_file_copies_the_state() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.kill("c/node-2/pid");
    fs::remove_file(shell.path("c/node-2/data/chain")).unwrap();
    shell.ok("cluster up --dir c");
    stop(&shell);
    assert!(shell.ok("verify --data c/node-2/data").contains("up to block 2"));
}

#[test]
fn a_server_does_not_start_before_its_volumes_are_mounted() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.kill("c/node-2/pid");
    shell.commit_blocks(CLUSTER, 7..=14);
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
fn a_follower_is_not_founded_again() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    stop(&shell);
    let before = files(&shell, "c/node-2/data");
    shell.fails("found --config c/node-2/server.toml", &["must not be founded again"]);
    assert!(files(&shell, "c/node-2/data") == before);

    // As release 0.2.0 left it.
    for entry in fs::read_dir(shell.path("c/node-2/data")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("server-of-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    shell.fails("found --config c/node-2/server.toml", &["must not be founded again"]);
    shell.ok("cluster up --dir c");
}

#[test]
fn a_follower_that_the_first_release_left_in_mid_copy_joins() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    for left in [&["copying"][..], &["copying", "chain.new"]] {
        shell.kill("c/node-2/pid");
        fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
        fs::create_dir_all(shell.path("c/node-2/data/base/top")).unwrap();
        shell.write("c/node-2/data/base/top/0.nodes", "half a file");
        left.iter().for_each(|file| shell.write(&format!("c/node-2/data/{file}"), ""));
        assert!(shell.ok("upgrade --config c/node-2/server.toml").contains("needs no upgrade"));
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn voters_of_two_clusters_with_their_configs_side_by_side_keep_their_own_voters_files() {
    let shell = Shell::new();
    fs::create_dir(shell.path("etc")).unwrap();
    let voters_file = |name: &str| {
        shell.ok(&format!("init --dir {name} --voters 127.0.0.1:1"));
        let config = shell.path(format!("etc/{name}.toml"));
        fs::copy(shell.path(name).join("node-1/server.toml"), &config).unwrap();
        forkwood_server::ServerConfig::load(config).unwrap().voters_file
    };
    assert_ne!(voters_file("main"), voters_file("test"));
}

#[test]
fn a_voter_does_not_write_over_another_clusters_voters_file() {
    let shell = Shell::new();
    for name in ["main", "test"] {
        shell.ok(&format!("cluster up --dir {name} --voters 1"));
        shell.ok(&format!("cluster down --dir {name}"));
    }
    let main = forkwood_server::ServerConfig::load(shell.path("main/node-1/server.toml"));
    let file = main.unwrap().voters_file.unwrap();
    let (before, config) = (fs::read(&file).unwrap(), "test/node-1/server.toml");
    fs::remove_file(shell.voters_file("test/node-1")).unwrap();
    shell.write(config, format!("voters_file = {file:?}\n{}", shell.read(config)));
    fs::remove_dir_all(shell.path("test/node-1/data")).unwrap();
    shell.ok(&format!("found --config {config}"));
    let mut server = shell.serve("test/node-1");
    let refuses = || shell.read("test/node-1/log").contains("it belongs to the cluster");
    eventually("it refuses or writes", || refuses() || fs::read(&file).unwrap() != before);
    server.wait().unwrap();
    assert!(fs::read(&file).unwrap() == before);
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
    shell.vouch_for_volumes("c/node-2/data", &shell.read("c/node-2/log"));
    shell.ok("cluster up --dir c");
    stop(&shell);
    assert!(shell.ok("verify --data c/node-2/data").contains("up to block 3"));
}

#[test]
fn a_server_does_not_replace_another_stores_volume() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks("--data other", 1..=3);
    shell.kill("c/node-2/pid");
    for volume in ["base", "layers"] {
        let [place, others] = ["c/node-2/data", "other"].map(|dir| shell.path(dir).join(volume));
        fs::rename(&place, shell.path("aside")).unwrap();
        fs::rename(&others, &place).unwrap();
        assert_does_not_start(&shell, "c/node-2", "is another store's");
        fs::rename(&place, &others).unwrap();
        fs::rename(shell.path("aside"), &place).unwrap();
    }
}

#[test]
fn a_server_does_not_replace_the_volume_of_another_server_of_its_cluster() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("cluster add --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    stop(&shell);
    // The first two were founded on copies of one store, and the third has joined.
    for (id, other) in [(2, 1), (2, 3), (3, 2)] {
        for volume in ["base", "layers"] {
            let [place, others] =
                [id, other].map(|id| shell.path(format!("c/node-{id}/data/{volume}")));
            fs::rename(&place, shell.path("aside")).unwrap();
            fs::rename(&others, &place).unwrap();
            assert_does_not_start(&shell, &format!("c/node-{id}"), "is another store's");
            fs::rename(&place, &others).unwrap();
            fs::rename(shell.path("aside"), &place).unwrap();
        }
    }
}

#[test]
fn a_server_takes_a_whole_data_directory_from_another_and_heals_from_any_lost_tie() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("cluster add --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    stop(&shell);
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    fs::rename(shell.path("c/node-3/data"), shell.path("c/node-2/data")).unwrap();
    shell.ok("cluster up --dir c");
    for lost in 0..2 {
        shell.kill("c/node-3/pid");
        for place in ["", "base", "layers"].map(|it| shell.path("c/node-3/data").join(it)) {
            let mut ties = Disk::default().list(&place).unwrap();
            ties.retain(|name| name.starts_with("store-id-"));
            let other = usize::from(place.ends_with("base"));
            fs::remove_file(place.join(&ties[lost ^ other])).unwrap();
        }
        shell.ok("cluster up --dir c");
    }
}

/// A server of an earlier release, if it `is_upgraded` one that has been started since.
fn assert_keeps_the_base_of_an_earlier_release(is_upgraded: bool) {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks("--data other --history-blocks 2", 1..=6);
    untie(&shell, "other/base");
    shell.kill("c/node-2/pid");
    fs::remove_dir_all(shell.path("c/node-2/data/base")).unwrap();
    fs::rename(shell.path("other/base"), shell.path("c/node-2/data/base")).unwrap();
    fs::remove_dir_all(shell.path("c/node-2/data/base/part-1")).unwrap();
    if !is_upgraded {
        ["c/node-2/data", "c/node-2/data/layers"].iter().for_each(|dir| untie(&shell, dir));
    }
    assert_does_not_start(&shell, "c/node-2", "is another store's");
}

#[test]
fn a_server_does_not_replace_the_base_of_a_store_of_an_earlier_release() {
    assert_keeps_the_base_of_an_earlier_release(true);
}

#[test]
fn a_server_does_not_replace_anothers_base_at_its_first_start_after_the_upgrade() {
    assert_keeps_the_base_of_an_earlier_release(false);
}

#[test]
fn a_server_heals_without_its_volumes_and_with_a_base_that_has_only_its_tie() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    for lost in [&["base", "layers"][..], &["base/top", "base/part-1", "base/keys"]] {
        shell.kill("c/node-2/pid");
        lost.iter()
            .for_each(|dir| fs::remove_dir_all(shell.path("c/node-2/data").join(dir)).unwrap());
        let mut server = shell.serve("c/node-2");
        let log = || shell.read("c/node-2/log");
        eventually("it copies or refuses", || log().contains("copied") || log().contains("Mount"));
        assert!(!log().contains("Mount") && server.wait().unwrap().success(), "{}", log());
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn a_voter_heals_from_its_base_as_it_was_founded() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.kill("c/node-3/pid");
    let (data, base) = (shell.path("c/node-3/data"), shell.path("c/node-3/data/base"));
    fs::rename(&data, shell.path("later")).unwrap();
    fs::rename(shell.voters_file("c/node-3"), shell.path("voters")).unwrap();
    shell.ok("found --config c/node-3/server.toml");
    fs::rename(shell.path("voters"), shell.voters_file("c/node-3")).unwrap();
    fs::rename(&base, shell.path("founded")).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(shell.path("later"), &data).unwrap();
    fs::remove_dir_all(&base).unwrap();
    fs::rename(shell.path("founded"), &base).unwrap();
    shell.ok("cluster up --dir c");
}

#[test]
fn an_archives_store_is_replaced_after_all_of_layers_is_moved_to_its_window() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let tip = || shell.json(&format!("status {CLUSTER} --json"))["servers"][1]["tip"] == 8;
    eventually("the archive has the blocks", tip);
    shell.kill("c/node-2/pid");
    let data = shell.path("c/node-2/data");
    fs::write(data.join("layers/9.staged-1f"), "").unwrap();
    fs::rename(data.join("layers"), data.join("archive/window")).unwrap();
    fs::rename(data.join("archive"), shell.path("archive")).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&data).unwrap();
    fs::rename(shell.path("archive"), data.join("archive")).unwrap();
    shell.ok("cluster up --dir c");
    let roots = Vec::from_iter((0..=8).map(|block| json!({"op": "roots", "block": block})));
    assert!(shell.script(CLUSTER, &roots).iter().all(|it| it.get("error").is_none()));
}

#[test]
fn an_archive_that_is_emptied_as_its_refusal_says_keeps_its_window_also_the_second_time() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 8");
    let data = shell.path("c/node-2/data");
    let roots = Vec::from_iter((0..=12).map(|block| json!({"op": "roots", "block": block})));
    shell.commit_blocks(CLUSTER, 1..=12);
    for (tip, missed) in [(12, 13..=32), (32, 33..=34)] {
        eventually("the archive has the blocks", || archives(&shell, "tip") == tip);
        stop(&shell);
        fs::remove_dir_all(data.join("base")).unwrap();
        fs::create_dir(data.join("base")).unwrap();
        let mut voter = shell.serve("c/node-1");
        eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
        shell.commit_blocks(CLUSTER, missed);
        assert!(voter.wait().unwrap().success());

        assert_does_not_start(&shell, "c/node-2", "delete all but any archive/");
        let log = shell.read("c/node-2/log");
        let first = log.split("first run `").nth(1).and_then(|it| it.split('`').next());
        let steps = format!("{} && ls | grep -vx archive | xargs rm -r", first.unwrap_or("true"));
        shell.sh("c/node-2/data", &steps);
        shell.ok("cluster up --dir c");
        let answers = || shell.script(CLUSTER, &roots);
        eventually("every block is read", || answers().iter().all(|it| it.get("error").is_none()));
    }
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

#[test]
fn a_server_heals_from_a_volume_that_is_older_than_its_last_emptying() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.kill("c/node-2/pid");
    fs::rename(shell.path("c/node-2/data"), shell.path("old")).unwrap();
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.kill("c/node-2/pid");
    fs::remove_dir_all(shell.path("c/node-2/data/layers")).unwrap();
    fs::rename(shell.path("old/layers"), shell.path("c/node-2/data/layers")).unwrap();
    shell.ok("cluster up --dir c");
}

/// The data directory is a link, so that a new target stands for a mount.
#[test]
fn a_server_that_started_on_an_empty_mount_point_stops_at_the_mount_and_loses_nothing() {
    let shell = Shell::with_cluster("--archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    for (id, blocks) in [(1, 7..=10), (4, 11..=14)] {
        let (node, last) = (format!("c/node-{id}"), *blocks.end());
        let [volume, mount_point] = ["volume", "empty"].map(|it| shell.path(format!("{it}-{id}")));
        let mount = |target| {
            std::os::unix::fs::symlink(target, shell.path("link")).unwrap();
            fs::rename(shell.path("link"), shell.path(&node).join("data")).unwrap();
        };
        shell.kill(&format!("{node}/pid"));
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

#[test]
fn a_server_deletes_no_strangers_files_in_its_archive_directory() {
    let shell = Shell::with_cluster("--voters 1 --archives 1");
    stop(&shell);
    fs::create_dir_all(shell.path("c/node-1/data/archive/2026")).unwrap();
    for (id, name) in [(1, "unfinished"), (2, "unfinished"), (2, "window"), (2, "7")] {
        let dir = format!("c/node-{id}/data/archive/{name}");
        fs::create_dir(shell.path(&dir)).unwrap();
        shell.write(&format!("{dir}/notes.txt"), "a stranger's");
        assert_does_not_start(&shell, &format!("c/node-{id}"), "no archive wrote");
        fs::remove_dir_all(shell.path(&dir)).unwrap();
    }
    fs::remove_dir_all(shell.path("c/node-1/data/archive")).unwrap();
    fs::create_dir_all(shell.path("c/node-2/data/archive/unfinished/base/top")).unwrap();
    shell.write("c/node-2/data/archive/0/notes.txt", "the operator's");
    shell.ok("cluster up --dir c");
    assert!(!shell.path("c/node-2/data/archive/unfinished").exists());
}

#[test]
fn a_follower_that_the_second_release_left_before_its_copy_saved_any_progress_joins() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    let data = shell.path("c/node-2/data");
    let leave = |dirs: &[&str], file: Option<&str>| {
        fs::remove_dir_all(&data).unwrap();
        dirs.iter().for_each(|dir| fs::create_dir_all(data.join(dir)).unwrap());
        file.inspect(|file| fs::write(data.join(file), "half a file").unwrap());
    };
    let all = ["incoming", "base/incoming", "layers/incoming"];
    for (dirs, file) in [(&all[..1], None), (&all[..], Some("incoming/progress.tmp"))] {
        shell.kill("c/node-2/pid");
        leave(dirs, file);
        assert!(shell.ok("upgrade --config c/node-2/server.toml").contains("needs no upgrade"));
        shell.ok("cluster up --dir c");
    }
    shell.kill("c/node-2/pid");
    for file in ["incoming/mail.txt", "base/notes.txt"] {
        leave(&all, Some(file));
        assert_does_not_start(&shell, "c/node-2", "nothing shows that they are this server's");
    }
}

fn archives(shell: &Shell, key: &str) -> serde_json::Value {
    shell.json(&format!("status {CLUSTER} --json"))["servers"][1][key].clone()
}

/// Its data directory is empty, and its history of blocks 0 to 5 is in `volume`.
fn emptied_archive() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    eventually("it has archived them", || archives(&shell, "folded") == 5);
    shell.kill("c/node-2/pid");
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

/// An emptied archive, which has stopped for the late volume that its link leads to. Its blocks 7 to
/// 11 are in `below`.
fn archive_with_a_late_volume() -> Shell {
    let shell = emptied_archive();
    let (archive, history) = (|key| archives(&shell, key), shell.path("mount-point"));
    fs::create_dir(&history).unwrap();
    std::os::unix::fs::symlink(&history, shell.path("c/node-2/data/archive")).unwrap();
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

/// A link may lead to any empty directory, so it begins a span in the mount point.
#[test]
#[should_panic = "it lacks a block"]
fn an_emptied_archive_has_all_blocks_after_a_late_mount_behind_a_link() {
    let shell = archive_with_a_late_volume();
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
