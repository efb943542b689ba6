//! A script squashes sub-blocks, and all that takes a block takes the result.

use crate::followed_backup::{Running, until_covered};
use crate::mirror::{MIRROR, set_up, until_ready};
use crate::support::{CLUSTER, Shell};
use forkwood_store::{Options, Store};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use tokio::runtime::Runtime;

/// Makes block 1 of three sub-blocks. Gives the commit of the first, and the block's roots.
fn squash_three(shell: &Shell, target: &str) -> (Value, Value) {
    let mut run = shell.command(&format!("run {target}")).spawn().unwrap();
    let mut input = run.stdin.take().unwrap();
    let mut answers = BufReader::new(run.stdout.take().unwrap()).lines();
    let mut ask = |line: Value| -> Value {
        writeln!(input, "{line}").unwrap();
        serde_json::from_str(&answers.next().unwrap().unwrap()).unwrap()
    };
    ask(json!({"op": "fork", "name": "f"}));
    let [first, _, last] = ["0xa01", "0xa02", "0xa03"].map(|key| {
        let leaves = json!({"notes": [key], "nullifiers": [key], "public_data": [["0xb00", key]]});
        ask(json!({"op": "write", "fork": "f", "leaves": leaves}));
        let id = ask(json!({"op": "seal", "fork": "f"}))["proposal"].take();
        assert_eq!(ask(json!({"op": "publish", "proposal": id})), json!({}));
        id
    });
    for (line, words) in [
        (json!({"op": "commit", "fork": "f", "squash": true}), "seal the fork first"),
        (json!({"op": "commit", "proposal": last, "squash": "yes"}), "expected a boolean"),
        (json!({"op": "commit", "proposal": last, "squash": false}), "parent is not committed"),
    ] {
        let refusal = ask(line);
        assert!(refusal["message"].as_str().unwrap().contains(words), "{refusal}");
    }
    let block = ask(json!({"op": "commit", "proposal": last, "squash": true}));
    assert_eq!(block, json!({"block": 1, "height": 1}));
    let roots = ask(json!({"op": "roots", "fork": "f"}));
    drop(input);
    assert!(run.wait().unwrap().success());
    (json!({"op": "commit", "proposal": first}), roots)
}

#[track_caller]
fn assert_has_it(shell: &Shell, target: &str, (commit_first, roots): &(Value, Value)) {
    let answers = shell.script(target, &[commit_first.clone(), json!({"op": "roots", "block": 1})]);
    assert_eq!((&answers[0]["error"], &answers[1]), (&json!("stale_base"), roots));
}

#[test]
fn an_embedded_store_keeps_a_squashed_block_and_what_it_absorbed() {
    let shell = Shell::new();
    assert_has_it(&shell, "--data d", &squash_three(&shell, "--data d"));
    shell.ok("verify --data d");
}

#[test]
fn events_witnesses_archives_backups_and_mirrors_take_a_squashed_block() {
    let options = "--voters 1 --holders 3 --archives 1 --leaves 5000 --history-blocks 2";
    let shell = Shell::with_cluster(options);
    let _mirror = Running(shell.serve(&set_up(&shell)));
    let follower = Running::following(&shell);
    until_ready(&shell);
    let squashed = squash_three(&shell, CLUSTER);

    for target in [CLUSTER, MIRROR] {
        let event = shell.json(&format!("events {target} --after-block 0 --changes --count 1"));
        let changes = shell.script(target, &[json!({"op": "changes", "block": 1})]).remove(0);
        assert_eq!((&event["block"], &event["trees"]), (&json!(1), &changes["trees"]), "{event}");
        assert_eq!(changes["trees"]["notes"].as_array().unwrap().len(), 3, "{changes}");
    }
    shell.commit_blocks(CLUSTER, 2..=5);
    assert_has_it(&shell, CLUSTER, &squashed);
    shell.ok(&format!("witness get {CLUSTER} --block 1 --to w"));
    let checked = shell.json("witness check w --json");
    assert_eq!((&checked["items"], &checked["after"]), (&json!(9), &squashed.1["trees"]));

    until_covered(&shell, "b", 5);
    drop(follower);
    shell.ok("restore --from b --block 1 --data d");
    assert_eq!(shell.script("--data d", &[json!({"op": "roots", "block": 1})]), [squashed.1]);
    shell.ok(&format!("backup {CLUSTER} --to whole"));
    shell.ok("restore --from whole --data e");
    let first = squashed.0["proposal"].as_str().unwrap().parse().unwrap();
    for restored in ["d", "e"] {
        shell.ok(&format!("verify --data {restored}"));
        let store = Store::open(&shell.path(restored), Options::default()).unwrap();
        assert_eq!(Runtime::new().unwrap().block_on(store.is_absorbed(first)), Ok(true));
    }
}
