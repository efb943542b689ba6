//! `forkwood witness` saves a block's witness, and checks it with no server.

use crate::followed_backup::{NEW, Running, until_covered};
use crate::last_copies::{until_archived, until_status};
use crate::restoring_holders::{found_and_serve, init, restore};
use crate::support::{CLUSTER, Shell, eventually};
use forkwood_store::{Options, Store};
use forkwood_trees::{BlockNumber, WitnessOf};
use forkwood_witness::Replay;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

fn commit(shell: &Shell, n: u64) -> Value {
    let [key, other] = [n, n + 1000].map(|n| format!("{:#x}", 0x1000 + n));
    let leaves =
        json!({"notes": [key], "nullifiers": [key], "public_data": [["0x5", key], [other, key]]});
    let script = [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": leaves}),
        json!({"op": "roots", "fork": "f"}),
        json!({"op": "commit", "fork": "f"}),
    ];
    let script = script.map(|line| format!("{line}\n")).concat();
    let answers = shell.ok_with(&format!("run {CLUSTER}"), script.as_bytes());
    serde_json::from_str::<Value>(answers.lines().nth(2).unwrap()).unwrap()["trees"].take()
}

#[track_caller]
fn assert_exits_1(shell: &Shell, line: &str, reason: &str) {
    let output = shell.output(line, b"");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(reason), "`{line}`: {said}");
    assert!(output.stdout.is_empty());
}

#[test]
fn a_saved_witness_shows_its_roots_with_no_server_and_a_bad_one_exits_1() {
    let shell = Shell::with_cluster("--voters 1 --profile aztec --leaves 5000");
    let roots = [1, 2, 3].map(|n| commit(&shell, n));
    shell.write("keys.json", r#"{"public_data": ["0x7", "0x77777"]}"#);
    shell.ok(&format!("witness get {CLUSTER} --block 2 --to w"));
    shell.ok(&format!("witness get {CLUSTER} --block 2 --keys keys.json --to more"));
    shell.ok(&format!("witness check w {CLUSTER} --block 2"));
    assert_exits_1(&shell, &format!("witness check w {CLUSTER} --block 3"), "other roots");
    assert_exits_1(&shell, &format!("witness get {CLUSTER} --block 0 --to none"), "no parent");
    assert!(!shell.path("none").exists());
    shell.ok("cluster down --dir c");

    let [checked, more] = ["w", "more"]
        .map(|file| shell.json(&format!("witness check {file} --profile aztec --json")));
    assert_eq!([&checked["before"], &checked["after"]], [&roots[0], &roots[1]]);
    assert_eq!((&checked["items"], &more["after"]), (&4.into(), &roots[1]));
    assert!(more["leaves"].as_u64() > checked["leaves"].as_u64());
    let said = shell.ok("witness check w --profile aztec");
    assert!(said.starts_with("Valid") && said.contains("\"aztec\""), "{said}");
    assert_eq!((&checked["genesis"], &checked["block"]), (&"aztec".into(), &Value::Null));
    // A witness does not choose the rules by which it is checked.
    assert_exits_1(&shell, "witness check w", "other trees");
    assert_exits_1(&shell, "witness check w --profile ledgerline", "other trees");
    let mut bytes = std::fs::read(shell.path("w")).unwrap();
    bytes[700] ^= 1;
    shell.write("w", bytes);
    assert_exits_1(&shell, "witness check w --json", "checksum");
    assert_exits_1(&shell, "witness check keys.json", "not a witness");
}

#[test]
fn old_blocks_keep_their_witnesses_when_their_archive_is_replaced() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    shell.ok("cluster add --dir c --archive");
    let has_all = || shell.read("c/node-3/log").contains("writes after height 0");
    eventually("the new archive has every order", has_all);
    shell.kill("c/node-2/pid");
    for block in 1..=8 {
        shell.ok(&format!("witness get {CLUSTER} --block {block} --to w"));
        shell.ok(&format!("witness check w {CLUSTER} --block {block}"));
    }
}

/// A link to nowhere keeps server 3 from saving any order.
fn break_orders(shell: &Shell) {
    shell.sh("c/node-3/data/archive", "rm -rf orders; ln -s nowhere orders");
}

fn assert_archive_2_stays_until_orders_are_mended(shell: &Shell) {
    until_archived(shell, 3, 8);
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["witnesses", "--drop-history"]);
    shell.sh("c/node-3/data/archive", "rm orders");
    assert_witness_outlives(shell, 2);
}

fn assert_witness_outlives(shell: &Shell, archive: u64) {
    let remove = format!("admin remove {archive} {CLUSTER}");
    eventually("it may go", || shell.output(&remove, b"").status.success());
    shell.ok(&format!("witness get {CLUSTER} --block 1 --to w"));
}

#[test]
fn an_archive_is_removed_only_once_another_has_the_orders_of_its_blocks() {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    shell.kill("c/node-3/pid");
    break_orders(&shell);
    let mut other = shell.serve("c/node-3");
    assert_archive_2_stays_until_orders_are_mended(&shell);
    other.wait().unwrap();
}

#[test]
fn an_archive_that_could_not_save_new_orders_does_not_vouch_for_them() {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 2");
    let has_all = || shell.read("c/node-3/log").contains("writes after height 0");
    eventually("its first round has ended", has_all);
    break_orders(&shell);
    shell.commit_blocks(CLUSTER, 1..=8);
    assert_archive_2_stays_until_orders_are_mended(&shell);
}

#[test]
fn nor_does_a_voter_that_has_yet_to_fold_their_blocks() {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 2");
    let mut client = shell.command(&format!("run {CLUSTER}"));
    let mut client = Running(client.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    writeln!(client.0.stdin.as_ref().unwrap(), "{}", json!({"op": "fork", "name": "f"})).unwrap();
    let mut answers = BufReader::new(client.0.stdout.take().unwrap()).lines();
    assert!(answers.next().unwrap().unwrap().contains("base"));
    shell.commit_blocks(CLUSTER, 1..=8);
    until_status(&shell, 3, "folded", json!(7));
    shell.kill("c/node-3/pid");
    break_orders(&shell);
    let _other = Running(shell.serve("c/node-3"));
    assert!(shell.path("c/node-1/data/orders/1").exists());
    assert_archive_2_stays_until_orders_are_mended(&shell);
}

#[test]
fn a_new_archive_gets_the_orders_before_one_that_is_lost() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    until_archived(&shell, 2, 8);
    eventually("the voter has let go", || !shell.path("c/node-1/data/orders/2").exists());
    shell.sh("c/node-2/data/archive", "rm orders/2");
    shell.ok("cluster add --dir c --archive");
    assert_witness_outlives(&shell, 2);
}

#[test]
fn an_archive_gets_orders_from_one_that_joined_while_it_was_down() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=1);
    until_archived(&shell, 2, 1);
    shell.ok("cluster down --dir c");
    let mut voter = shell.serve("c/node-1");
    shell.ok("cluster add --dir c --archive");
    let has_it = |id| shell.path(format!("c/node-{id}/data/archive/orders/1")).exists();
    eventually("the new archive has the order", || has_it(3));
    shell.commit_blocks(CLUSTER, 2..=4);
    shell.sh("c", "rm -f node-1/data/orders/1 node-2/data/archive/orders/1");
    let mut old = shell.serve("c/node-2");
    eventually("the old archive has the order", || has_it(2));
    assert_witness_outlives(&shell, 3);
    for server in [&mut voter, &mut old] {
        server.kill().and_then(|()| server.wait()).unwrap();
    }
}

/// The blocks of a stopped store whose witnesses lead from their parents' roots to their own.
pub fn witnessed_blocks(shell: &Shell, data: &str) -> Vec<u64> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = Store::open(&shell.path(data), Options::default()).unwrap();
    let trees = |block| store.header(BlockNumber(block)).unwrap().trees.clone();
    let has_witness = |&block: &u64| {
        let asked = runtime.block_on(store.witness(WitnessOf::Block(BlockNumber(block)).into()));
        let replay = asked.and_then(|it| Replay::start(&it, store.genesis(), &trees(block - 1)));
        replay.and_then(Replay::finish) == Ok(trees(block))
    };
    (1..=store.tip().number.0).filter(has_witness).collect()
}

#[test]
fn restored_blocks_have_their_witnesses_whatever_they_come_from() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    shell.ok(&format!("backup {CLUSTER} --to history"));
    shell.ok(&format!("backup {CLUSTER} --to shares --share 1/1"));
    shell.ok(&format!("backup {CLUSTER} --to b --server 1"));
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 9..=9);
    until_covered(&shell, "b", 9);
    drop(follower);
    shell.ok("cluster down --dir c");
    let sources = [("history", 1..=8), ("shares", 6..=8), ("b", 7..=9), ("c/node-1/data", 7..=9)];
    for (at, (from, blocks)) in sources.into_iter().enumerate() {
        let allowed = if from == "c/node-1/data" { "--allow-missing-history" } else { "" };
        shell.ok(&format!("restore --from {from} --data {at} {allowed}"));
        shell.ok(&format!("verify --data {at}"));
        assert_eq!(witnessed_blocks(&shell, &at.to_string()), Vec::from_iter(blocks), "{from}");
    }

    init(&shell, "new", 1, 1, "--copies 1");
    (1..=2).for_each(|id| _ = shell.ok(&restore("b", "new", id)));
    let _servers = found_and_serve(&shell, "new", 1..=2);
    for block in 7..=9 {
        shell.ok(&format!("witness get {NEW} --block {block} --to w"));
        shell.ok(&format!("witness check w {NEW} --block {block}"));
    }
}
