//! An archive follower answers at blocks that the others have pruned, and clients find it unasked.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_access::target::connect;
use forkwood_store::{Options, Store};
use serde_json::{Value, json};

/// Reads of every kind at each of the blocks, a fork of each, and its changes.
fn answers(shell: &Shell, options: &str, blocks: std::ops::RangeInclusive<u64>) -> Vec<Value> {
    let lines = blocks.flat_map(|block| {
        [
            json!({"op": "roots", "block": block}),
            json!({"op": "path", "block": block, "tree": "nullifiers", "index": 1}),
            json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": "0x3800"}),
            json!({"op": "find", "block": block, "tree": "notes", "values": ["0x2001", "0x2009"]}),
            json!({"op": "changes", "block": block}),
            json!({"op": "fork", "name": format!("f{block}"), "block": block}),
            json!({"op": "write", "fork": format!("f{block}"), "leaves": {"nullifiers": ["0x3800"]}}),
            json!({"op": "roots", "fork": format!("f{block}")}),
        ]
    });
    shell.script(options, &lines.collect::<Vec<_>>())
}

/// What a store that prunes nothing answers.
fn expected(shell: &Shell, blocks: std::ops::RangeInclusive<u64>) -> Vec<Value> {
    let options = format!("--data plain-{}-{}", blocks.start(), blocks.end());
    shell.commit_blocks(&options, 1..=*blocks.end());
    let expected = answers(shell, &options, blocks);
    assert!(expected.iter().all(|answer| answer.get("error").is_none()), "{expected:?}");
    expected
}

fn status_of(shell: &Shell, id: u64) -> Value {
    let servers = shell.json(&format!("status {CLUSTER} --json"))["servers"].clone();
    servers.as_array().unwrap().iter().find(|server| server["id"] == id).unwrap().clone()
}

fn until_folded(shell: &Shell, id: u64, block: u64) {
    eventually("it has folded", || status_of(shell, id)["folded"] == block);
}

#[test]
fn old_blocks_are_read_from_an_archive_its_copy_and_its_backup() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=12);
    let expected = expected(&shell, 0..=12);
    until_folded(&shell, 2, 11);
    assert_eq!(answers(&shell, CLUSTER, 0..=12), expected);
    assert!(shell.ok(&format!("status {CLUSTER}")).contains("an archive from block 0"));
    shell.write(
        "proof",
        shell.ok(&format!("proof get {CLUSTER} nullifiers --key 0x1009 --block 3")),
    );
    shell.ok(&format!("proof check proof {CLUSTER}"));

    assert!(!shell.ok(&format!("backup {CLUSTER} --to state --server 1")).contains("history"));
    assert!(shell.ok(&format!("backup {CLUSTER} --to all")).contains("from block 0"));
    assert!(shell.ok("verify --data all").contains("archive of blocks 0 to 11"));
    shell.ok("restore --from all --data restored");
    assert_eq!(answers(&shell, "--data restored", 0..=12), expected);

    shell.ok("cluster add --dir c --archive");
    assert_eq!(status_of(&shell, 3)["archived"], json!([{"first": 0, "last": 12}]));
    shell.kill("c/node-2/pid");
    assert_eq!(answers(&shell, CLUSTER, 0..=12), expected);

    shell.kill("c/node-3/pid");
    let roots = [json!({"op": "roots", "block": 3})];
    assert_eq!(shell.script(CLUSTER, &roots)[0]["error"], "unavailable");
    for id in [2, 3] {
        shell.ok(&format!("admin remove {id} --drop-history {CLUSTER}"));
    }
    assert_eq!(shell.script(CLUSTER, &roots)[0]["error"], "block_pruned");
}

#[test]
fn a_stopped_archive_holds_nobody_back_and_says_which_blocks_it_has_missed() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=5);
    until_folded(&shell, 2, 4);
    shell.ok("cluster down --dir c");
    let config = shell.read("c/node-1/server.toml");
    shell.write("c/node-1/server.toml", format!("log_keep_bytes = 1\n{config}"));
    let mut voter = shell.serve("c/node-1");
    shell.commit_blocks(CLUSTER, 6..=20);
    until_folded(&shell, 1, 19);
    eventually("the log is purged", || status_of(&shell, 1)["counters"]["log_bytes"] == 0);
    assert!(voter.wait().unwrap().success());

    shell.ok("cluster up --dir c");
    let ranges = json!([{"first": 0, "last": 5}, {"first": 19, "last": 20}]);
    assert_eq!(status_of(&shell, 2)["archived"], ranges);
    assert!(shell.ok(&format!("status {CLUSTER}")).contains("lacks the blocks between 5 and 19"));
    assert_eq!(answers(&shell, CLUSTER, 0..=5), expected(&shell, 0..=5));
    shell.fails(
        &format!("proof get {CLUSTER} notes 0 --block 9"),
        &["block_pruned", "0 to 5, 19 to 20"],
    );
}

#[test]
fn an_archive_keeps_a_whole_base_beside_a_spread_one_and_through_a_growth() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --copies 2 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=4);
    (0..2).for_each(|_| drop(shell.ok("cluster add --dir c --holder")));
    eventually("the base is spread", || !shell.path("c/node-1/data/base/part-1").exists());
    shell.commit_blocks(CLUSTER, 5..=8);
    shell.ok("cluster add --dir c --archive");
    shell.kill("c/node-2/pid");
    shell.commit_blocks(CLUSTER, 9..=12);
    until_folded(&shell, 5, 11);
    assert_eq!(answers(&shell, CLUSTER, 0..=12), expected(&shell, 0..=12));

    shell.fails("cluster add --dir c --archive --voter", &["--voter"]);
    shell.write("voter.toml", format!("archive = true\n{}", shell.read("c/node-1/server.toml")));
    shell.fails("serve --config voter.toml", &["`archive`", "follower"]);
}

#[test]
fn an_empty_archive_finds_the_holders_of_a_spread_base_whichever_voter_is_down() {
    let shell = Shell::with_cluster("--voters 3 --parts 2 --archives 1 --leaves 40000");
    shell.commit_blocks(CLUSTER, 1..=1);
    for voter in 1..=3 {
        shell.kill(&format!("c/node-{voter}/pid"));
        shell.kill("c/node-7/pid");
        eventually("it has ended", || status_of(&shell, 7)["tip"] != 1);
        std::fs::remove_dir_all(shell.path("c/node-7/data")).unwrap();
        let mut archive = shell.serve("c/node-7");
        eventually("it has copied the state", || status_of(&shell, 7)["tip"] == 1);
        archive.kill().unwrap();
        archive.wait().unwrap();
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn an_archive_beside_a_spread_base_replaces_a_part_that_is_damaged_or_gone() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    until_folded(&shell, 3, 5);
    let expected = expected(&shell, 0..=6);
    let part = shell.path("c/node-3/data/base/part-1");
    for is_gone in [false, true] {
        shell.ok("cluster down --dir c");
        match is_gone {
            true => std::fs::remove_dir_all(&part).unwrap(),
            false => std::fs::write(part.join("manifest"), "damaged").unwrap(),
        }
        shell.ok("cluster up --dir c");
        assert_eq!(answers(&shell, CLUSTER, 0..=6), expected);
    }
    shell.ok("cluster down --dir c");
    shell.ok("verify --data c/node-3/data");
    shell.fails("export --data c/node-2/data --to out", &["one share"]);
}

#[test]
fn a_new_archive_opens_its_store_before_it_copies_anothers_history() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    (1..=2).for_each(|id| until_folded(&shell, id, 5));
    shell.ok("cluster add --dir c --archive");
    assert_eq!(status_of(&shell, 3)["archived"], json!([{"first": 0, "last": 6}]));
    // Only an open store says this, when an earlier span has caught up with the one that it began.
    let has_merged = || shell.read("c/node-3/log").contains("has every block from 0 on");
    eventually("it has copied the history while it served", has_merged);
}

#[test]
fn an_archive_that_is_down_is_remembered_by_restarted_and_new_servers_until_it_ends() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.ok("cluster down --dir c");
    std::fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    let mut servers = ["c/node-1", "c/node-2"].map(|dir| shell.serve(dir));
    let client = shell.read("c/client.toml");
    let error_by = |id: u64| {
        eventually("it serves", || status_of(&shell, id)["ready"] == true);
        let mut config: toml::Table = client.parse().unwrap();
        config["servers"] = vec![status_of(&shell, id)["address"].as_str().unwrap()].into();
        shell.write("c/one.toml", config.to_string());
        let roots = [json!({"op": "roots", "block": 2})];
        shell.script("--cluster c/one.toml", &roots)[0]["error"].clone()
    };
    assert_eq!([error_by(1), error_by(2)], ["unavailable", "unavailable"]);

    let config = shell.read("c/node-3/server.toml");
    shell.write("c/node-3/server.toml", config.replace("archive = true", ""));
    shell.move_history_in("c/node-3");
    std::fs::remove_dir_all(shell.path("c/node-3/data/archive")).unwrap();
    shell.ok("adopt --no-history --data c/node-3/data");
    let mut ended = shell.serve("c/node-3");
    eventually("it serves", || status_of(&shell, 3)["ready"] == true);
    ended.kill().unwrap();
    assert_eq!(error_by(1), "block_pruned");
    for server in servers.iter_mut().chain([&mut ended]) {
        server.kill().and_then(|()| server.wait()).unwrap();
    }
}

/// Founds a voter, a holder and an archive, from the backup of `blocks` blocks if there are any.
fn assert_a_founded_archive_has_all_blocks(shell: &Shell, blocks: u64) {
    let [voter, holder, archive] = free_addresses();
    shell.ok(&format!("init --dir new --voters {voter} --holders {holder} --copies 1"));
    shell.ok(&format!("issue server {archive} --archive --dir new --offline"));
    shell.sh("new", "cp node-1/genesis.toml node-3");
    for id in (1..=3).filter(|_| blocks > 0) {
        shell.ok(&format!("restore --from backup --config new/node-{id}/server.toml"));
    }
    let (mut servers, cluster) = (shell.found_and_serve("new"), "--cluster new/client.toml");
    shell.ok(&format!("admin history 2 --yes {cluster}"));
    shell.commit_blocks(cluster, blocks + 1..=20);
    let expected = expected(shell, 0..=blocks.max(1));
    eventually("they are read", || answers(shell, cluster, 0..=blocks.max(1)) == expected);
    servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
}

#[test]
fn an_archive_is_founded_beside_holders() {
    assert_a_founded_archive_has_all_blocks(&Shell::new(), 0);
}

#[test]
fn an_archive_is_restored_with_a_cluster_that_has_holders() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    shell.ok(&format!("backup {CLUSTER} --to backup --server 2"));
    assert_a_founded_archive_has_all_blocks(&shell, 8);
}

#[test]
fn an_archive_that_is_the_only_voter_fills_holders_and_new_servers() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("cluster down --dir c");
    let ([voter, holder, follower], cluster) = (free_addresses(), "--cluster new/client.toml");
    shell.ok(&format!("init --dir new --voters {voter}"));
    shell.ok("restore --from b --data new/node-1/data");
    shell.ok("found --config new/node-1/server.toml");
    shell.ok(&format!("issue server {holder} --holder --zone a --dir new"));
    shell.ok(&format!("issue server {follower} --dir new"));
    let until_ready = |count| {
        eventually("they serve", || {
            crate::old_data::ready_servers(&shell, "new/client.toml") == count
        })
    };
    let mut servers = vec![shell.serve("new/node-1")];
    until_ready(1);
    shell.ok(&format!("admin set copies=1 --yes {cluster}"));
    servers.push(shell.serve("new/node-2"));
    until_ready(2);
    let floor = || shell.json(&format!("status {cluster} --json"))["floor"].take();
    eventually("the state is spread", || floor()["quorum"].as_u64() > Some(0));
    shell.commit_blocks(cluster, 7..=20);
    eventually("the holder folds", || floor()["drop_to"].as_u64() > Some(6));
    servers.push(shell.serve("new/node-3"));
    until_ready(3);
    assert_eq!(answers(&shell, cluster, 0..=6), expected(&shell, 0..=6));
    shell.commit_blocks("--data plain-0-6", 7..=20);
    let read = json!({"op": "path", "fork": "f", "tree": "nullifiers", "index": 130});
    let at_the_tip =
        |of| shell.script(of, &[json!({"op": "fork", "name": "f"}), read.clone()]).pop();
    assert_eq!(at_the_tip(cluster), at_the_tip("--data plain-0-6"));

    shell.ok(&format!("admin set lease_ms=300000 {cluster}"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _within = runtime.enter();
    let client = runtime.block_on(connect(&shell.path("new/client.toml"))).unwrap();
    let _holds_the_floor = runtime.block_on(client.on(1).fork(None)).unwrap();
    shell.commit_blocks(cluster, 21..=24);
    // The holder stops before the pin ends.
    servers.iter_mut().rev().for_each(|server| assert!(server.wait().unwrap().success()));
    let store = Store::open(&shell.path("new/node-1/data"), Options::default()).unwrap();
    runtime.block_on(store.prune()).unwrap();
    drop(store);
    shell.sh("new/node-1/data/layers", "test $(ls | grep -c '^[0-9]') -ge 4");
    shell.ok("verify --data new/node-1/data");
}
