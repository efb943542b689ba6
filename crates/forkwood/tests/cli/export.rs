//! Leaves go out as CSV files and come back in with the same roots, or not at all.

use crate::support::Shell;
use serde_json::{Value, json};

fn exported() -> Shell {
    let shell = Shell::new();
    shell.commit_blocks("--data old", 1..=5);
    let long = |last: &str| format!("0x1{}{last}", "0".repeat(61));
    let leaves = json!({
        "notes": ["0x0", "0x7", "0x7"],
        "nullifiers": [long("2"), "0x0", long("1"), long("3")],
        "public_data": [["0x0", "0x5"]],
    });
    let lines = [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": leaves}),
        json!({"op": "commit", "fork": "f"}),
    ];
    assert_eq!(shell.script("--data old", &lines)[2]["block"], 6);
    shell.ok("export --data old --to out");
    shell
}

/// Answers that rest on the links and the key index too, and not only on the roots.
fn behaviour(shell: &Shell, data: &str) -> Vec<Value> {
    let lines = [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "roots", "fork": "f"}),
        json!({"op": "find", "fork": "f", "tree": "notes", "values": ["0x7", "0x2003", "0x0"]}),
        json!({"op": "write", "fork": "f", "leaves": {"nullifiers": ["0x3002"]}}),
        json!({"op": "insert", "fork": "f", "tree": "public_data", "witness": "sequential",
               "leaves": [["0x0", "0x6"], ["0x1800", "0x1"]]}),
        json!({"op": "roots", "fork": "f"}),
    ];
    shell.script(&format!("--data {data}"), &lines).split_off(1)
}

#[test]
fn an_imported_state_behaves_as_the_exported_one() {
    let shell = exported();
    shell.ok("import --from out --data new");
    assert_eq!(behaviour(&shell, "new"), behaviour(&shell, "old"));
    shell.fails("import --from out --data new", &["already holds a store"]);
    shell.fails("export --data old --to out", &["not empty"]);
}

#[test]
fn files_saved_by_other_tools_import_the_same() {
    let shell = exported();
    let reordered =
        |(key, value)| format!("{value} ,\"a \"\"remark\"\", quoted\", {key}\r\n \r\n\r\n");
    let slots = shell.read("out/public_data.csv");
    let slots: String = slots.lines().map(|row| reordered(row.split_once(',').unwrap())).collect();
    shell.write("out/public_data.csv", format!("\u{feff}{}", slots.replace("0x0000", "0x")));
    for ours in ["out/roots.toml", "out/genesis.toml"] {
        std::fs::remove_file(shell.path(ours)).unwrap();
    }
    assert!(shell.ok("import --from out --data new").contains("compare"));
    assert_eq!(behaviour(&shell, "new"), behaviour(&shell, "old"));
}

#[test]
fn wrong_leaves_are_located_and_leave_no_store() {
    let shell = exported();
    let good = shell.read("out/nullifiers.csv");
    for (content, words) in [
        (format!("{good}0x9999\n"), &["nullifiers", "233 leaves", "roots.toml"][..]),
        (format!("{good}0x5\n"), &["nullifiers.csv", "leaves 5 and 232"]),
        (format!("{good}12\n"), &["nullifiers.csv", "line 234", "key"]),
        (format!("{good}0x1,0x2\n"), &["nullifiers.csv", "234"]),
        (good.replace("key\n", ""), &["nullifiers.csv", "line 1"]),
        ("key\r\n0x0\r\n\r\n\r\nzz\r\n".into(), &["nullifiers.csv", "line 5: key"]),
        ("key\r0x0\rzz".into(), &["line 3: key"]),
        ("key\n0x0\n\"\"\n0x3\n".into(), &["line 3: key"]),
        ("key,note\n0x0,\"to check\n0x3,ok\n".into(), &["line 2", "quote"]),
        ("key,note\n0x0,a\n0x2,\"\n0x3,\"\n0x4,b\n".into(), &["line 3", "quote"]),
        ("key,Key\n0x0,0x0\n0x2,0x3\n".into(), &["line 1", "two columns"]),
        ("key,value\n0x0,0x0\n0x2,0x3\n".into(), &["line 1", "no value"]),
        ("index,key\n0,0x0\n2,0x3\n".into(), &["line 3", "is leaf 1"]),
        (String::new(), &["line 1", "header"]),
        ("key\n0x5\n0x6\n".into(), &["nullifiers.csv", "leaf 0"]),
    ] {
        shell.write("out/nullifiers.csv", content);
        shell.fails("import --from out --data new", words);
        assert!(!forkwood_store::Store::exists(&shell.path("new")));
    }
}

#[test]
fn the_next_run_deletes_the_scratch_files_of_one_that_was_killed() {
    let shell = exported();
    for left in ["new/unfinished-import", "unfinished-again"] {
        std::fs::create_dir_all(shell.path(left)).unwrap();
        shell.write(&format!("{left}/left-behind"), "scratch");
    }
    shell.ok("import --from out --data new");
    shell.ok("export --data new --to again");
    for gone in ["new/unfinished-import", "unfinished-again", "again/left-behind"] {
        assert!(!shell.path(gone).exists(), "{gone}");
    }
}
