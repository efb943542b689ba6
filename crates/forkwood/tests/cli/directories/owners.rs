//! A server keeps others out of its directory, and replaces nobody else's files.

use super::{assert_does_not_start, files, stop, untie};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use std::fs;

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
fn a_follower_is_not_founded_again() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    stop(&shell);
    let before = files(&shell, "c/node-2/data");
    shell.fails("found --config c/node-2/server.toml", &["must not be founded again"]);
    assert!(files(&shell, "c/node-2/data") == before);

    // As release 0.2.0 left it.
    ["", "base", "layers"].iter().for_each(|it| untie(&shell, &format!("c/node-2/data/{it}")));
    shell.fails("found --config c/node-2/server.toml", &["must not be founded again"]);
    shell.ok("cluster up --dir c");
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
    assert_does_not_start(&shell, "test/node-1", "belongs to the cluster");
    fs::remove_dir_all(shell.path("test/node-1/data")).unwrap();
    shell.fails(&format!("found --config {config}"), &["voters file", "belongs to the cluster"]);
    assert!(fs::read(&file).unwrap() == before);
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
