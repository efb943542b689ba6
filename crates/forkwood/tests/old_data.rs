//! The data directories that released versions wrote still verify, read and serve.

mod support;

use serde_json::{Value, json};
use std::{path::Path, process::Command};
use support::{Shell, eventually, free_addresses};

#[test]
fn every_kept_data_directory_answers_as_a_new_one_with_the_same_chain() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let chain = std::fs::read(fixtures.join("chain.jsonl")).unwrap();
    let new = Shell::new();
    assert!(!new.ok_with("run --data data --history-blocks 8", &chain).contains("error"));
    let expected = new.script("--data data", &questions());
    assert_eq!(expected.last().unwrap()["block"], 41);

    let files = std::fs::read_dir(fixtures).unwrap().map(|entry| entry.unwrap().path());
    let archives: Vec<_> =
        files.filter(|file| file.extension().is_some_and(|e| e == "gz")).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let old = Shell::new();
        let unpacked =
            Command::new("tar").arg("-xzf").arg(&archive).current_dir(old.path("")).status();
        assert!(unpacked.unwrap().success());
        old.ok("verify --data data");

        let ([address], name) = (free_addresses(), old.read("cluster.toml"));
        let members = format!("members = [{{ id = 1, address = {address:?} }}]");
        old.write("server.toml", format!("{name}id = 1\ndata_dir = \"data\"\n{members}"));
        old.write("client.toml", format!("servers = [{address:?}]"));
        let mut server = old.serve(".");
        eventually("it serves", || old.output("tip --cluster client.toml", b"").status.success());
        assert_eq!(old.script("--cluster client.toml", &questions()), expected, "{archive:?}");
        assert!(server.wait().unwrap().success());
        old.ok("verify --data data");
    }
}

/// About the base, the layers, a dropped block and finality; then it adds a block.
fn questions() -> Vec<Value> {
    let about = |block: u64| {
        [
            json!({"op": "roots", "block": block}),
            json!({"op": "path", "block": block, "tree": "nullifiers", "index": 140}),
            json!({"op": "leaf", "block": block, "tree": "public_data", "index": 0x77}),
            json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": "0x100c"}),
            json!({"op": "find", "block": block, "tree": "notes", "values": ["0x7", "0x2500"], "from": 2}),
            json!({"op": "leaf_block", "block": block, "tree": "archive", "indices": [1, 11, 35]}),
        ]
    };
    let mut questions = [34, 38, 40].map(about).concat();
    questions.extend([
        json!({"op": "rewind", "from": 40, "to": 36}),
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": {"nullifiers": ["0x1001"]}}),
        json!({"op": "write", "fork": "f", "leaves": {"nullifiers": ["0x100c"]}}),
        json!({"op": "roots", "fork": "f"}),
        json!({"op": "commit", "fork": "f"}),
    ]);
    questions
}
