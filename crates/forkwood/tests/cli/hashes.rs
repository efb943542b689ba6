//! A state keeps its hash, and its widest keys, wherever it goes.

use crate::mirror::{self, MIRROR};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::{Value, json};

/// The largest word less `n`.
fn wide(n: u64) -> String {
    format!("0x{}{:016x}", "f".repeat(48), !n)
}

fn commit_wide(shell: &Shell, target: &str, blocks: std::ops::RangeInclusive<u64>) {
    for block in blocks {
        let keys = Vec::from_iter((0..40).map(|n| wide(100 * n + block - 1)));
        let slots = Vec::from_iter((0..40).map(|n| [wide(n * block), wide(block)]));
        let leaves = json!({"notes": keys, "nullifiers": keys, "public_data": slots});
        let lines = [
            json!({"op": "fork", "name": "f"}),
            json!({"op": "write", "fork": "f", "leaves": leaves}),
            json!({"op": "commit", "fork": "f"}),
        ];
        let answers = shell.script(target, &lines);
        assert!(answers.iter().all(|it| it.get("error").is_none()), "{answers:?}");
    }
}

/// The proofs of wide keys at the tip, and the roots after one more.
fn seen(shell: &Shell, target: &str) -> Vec<Value> {
    let keys = [0, 1, 99, 100, 1 << 40].map(wide);
    let get = |tree| json!({"op": "get", "fork": "f", "tree": tree, "keys": keys, "paths": true});
    let mut lines = vec![json!({"op": "fork", "name": "f"})];
    lines.extend(["notes", "nullifiers", "public_data"].map(get));
    lines.push(json!({"op": "write", "fork": "f", "leaves": {"nullifiers": [wide(99)]}}));
    lines.push(json!({"op": "roots", "fork": "f"}));
    let answers = shell.script(target, &lines).split_off(1);
    assert!(answers.iter().all(|it| it.get("error").is_none()), "{answers:?}");
    answers
}

#[test]
fn a_spread_state_with_keccak_is_archived_mirrored_restored_and_imported() {
    let shape = "--voters 1 --holders 3 --archives 1 --leaves 20000 --history-blocks 3";
    let shell = Shell::with_cluster(&format!("{shape} --hash keccak256"));
    commit_wide(&shell, CLUSTER, 1..=6);
    let first = format!("leaf {CLUSTER} public_data --key {} --block 1", wide(0));
    let _mirror = [shell.serve(&mirror::set_up(&shell))];
    mirror::until_ready(&shell);
    commit_wide(&shell, CLUSTER, 7..=14);
    shell.ok(&format!("rewind --from 14 --to 13 --yes {CLUSTER}"));
    let expected = seen(&shell, CLUSTER);
    assert_eq!(seen(&shell, MIRROR), expected);
    eventually("the archive has block 1", || shell.output(&first, b"").status.success());
    assert_eq!(shell.json(&first)["leaf"]["value"], wide(1));

    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("verify --data b");
    shell.ok(&format!(
        "init --dir new --hash keccak256 --voters {}",
        free_addresses::<3>().join(",")
    ));
    (1..=3).for_each(|id| drop(shell.ok(&format!("restore --from b --data new/node-{id}/data"))));
    let _servers = shell.found_and_serve("new");
    assert_eq!(seen(&shell, "--cluster new/client.toml"), expected);

    shell.ok(&format!("export {CLUSTER} --to leaves"));
    shell.fails("import --from leaves --data imported --hash blake3", &["has the hash keccak256"]);
    assert!(shell.ok("import --from leaves --data imported").contains("with the roots"));
    assert_eq!(seen(&shell, "--data imported"), expected);
    let genesis = shell.read("leaves/genesis.toml");
    shell.write("leaves/genesis.toml", genesis.replace("keccak256", "poseidon2"));
    shell.fails("import --from leaves --data narrow", &["outside the field"]);
}

#[test]
fn a_proof_or_a_witness_is_checked_with_the_hash_that_its_checker_names() {
    let shell = Shell::with_cluster("--voters 1 --hash sha256");
    commit_wide(&shell, CLUSTER, 1..=1);
    shell.write("proof", shell.ok(&format!("proof get {CLUSTER} nullifiers --key {}", wide(1))));
    shell.ok(&format!("witness get {CLUSTER} --to witness"));
    let tip = shell.json(&format!("tip {CLUSTER} --json"));
    let root = tip["trees"]["nullifiers"]["root"].as_str().unwrap();
    let check = format!("proof check proof --tree nullifiers --root {root}");
    assert!(shell.ok(&format!("{check} --hash sha256")).contains("lacks"));
    shell.ok(&format!("proof check proof {CLUSTER}"));
    shell.ok("witness check witness --hash sha256");
    for other in ["", " --hash blake3"] {
        shell.fails(&format!("{check}{other}"), &["does NOT show"]);
        shell.fails(&format!("witness check witness{other}"), &["hashed with sha256"]);
    }
    shell.fails("cluster up --dir c --hash blake3", &["has the hash sha256"]);
}

#[test]
fn with_poseidon2_a_script_gets_an_error_for_each_word_outside_the_field() {
    let lines = [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": {"notes": [wide(0)]}}),
        json!({"op": "write", "fork": "f", "leaves": {"public_data": [["0x500", wide(0)]]}}),
        json!({"op": "low_leaf", "fork": "f", "tree": "nullifiers", "key": wide(0)}),
        json!({"op": "find", "fork": "f", "tree": "notes", "values": [wide(0)]}),
    ];
    let shell = Shell::with_cluster("--voters 1");
    for target in [CLUSTER, "--data d"] {
        for answer in &shell.script(target, &lines)[1..] {
            assert_eq!(answer["error"], "invalid_argument", "{answer}");
        }
    }
}
