//! No command sheds a copy of a part or an old block unasked, and the status shows those that are gone.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::{Value, json};

fn until_status(shell: &Shell, id: u64, key: &str, value: Value) {
    eventually(&format!("server {id} has {key} = {value}"), || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        let mut servers = status["servers"].as_array().into_iter().flatten();
        servers.any(|server| server["id"] == id && server[key] == value)
    });
}

#[test]
fn a_voter_is_replaced_only_once_its_copy_has_its_parts_elsewhere() {
    let (shell, [address]) = (Shell::with_cluster("--parts 2"), free_addresses());
    shell.ok(&format!("issue server {address} --voter --dir c"));
    let mut newcomer = shell.serve("c/node-7");
    let replace = format!("admin replace-voter 1 7 {address} {CLUSTER}");
    shell.fails(&replace, &["--copy 1 --holds 1,3,5,7", "--drop-parts"]);
    shell.ok("cluster add --dir c --copy 1 --holds 1,3,5,7");
    until_status(&shell, 8, "parts", json!([1, 3, 5, 7]));
    shell.ok(&replace);
    newcomer.wait().unwrap();
}

#[test]
fn only_its_own_option_lets_a_holder_go() {
    let shell = Shell::with_cluster("--parts 2");
    shell.fails(&format!("admin remove 4 --yes {CLUSTER}"), &["--yes"]);
    shell.fails(&format!("admin remove 4 --drop-history {CLUSTER}"), &["[2, 4, 6, 8] in copy 1"]);
    shell.ok(&format!("admin remove 4 --drop-parts {CLUSTER}"));
}

#[test]
fn a_silent_holder_goes_unasked_only_while_a_majority_of_the_copies_is_left() {
    let shell = Shell::with_cluster("--parts 2");
    shell.kill("c/node-4/pid");
    shell.ok(&format!("admin remove 4 {CLUSTER}"));
    shell.kill("c/node-5/pid");
    shell.fails(&format!("admin remove 5 {CLUSTER}"), &["[2, 4, 6, 8] in no majority"]);
    shell.ok(&format!("admin remove 5 --drop-parts {CLUSTER}"));
}

#[test]
fn an_archive_is_removed_only_once_another_has_its_blocks() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    let roots = || shell.script(CLUSTER, &[json!({"op": "roots", "block": 1})]);
    let before = roots();
    assert!(before[0].get("error").is_none(), "{before:?}");
    let remove = format!("admin remove 2 {CLUSTER}");
    shell.fails(&format!("{remove} --drop-parts"), &["has old blocks", "--drop-history"]);

    // The new archive is ready, but has nobody to copy the history from.
    shell.kill("c/node-2/pid");
    until_status(&shell, 1, "folded", json!(5));
    shell.ok(&format!("issue server {} --archive --dir c", free_addresses::<1>()[0]));
    let mut new = shell.serve("c/node-3");
    until_status(&shell, 3, "ready", json!(true));
    shell.fails(&remove, &["does not answer", "block 0"]);

    let mut old = shell.serve("c/node-2");
    until_status(&shell, 3, "archived", json!([{"first": 0, "last": 6}]));
    shell.ok(&remove);
    old.wait().unwrap();
    assert_eq!(roots(), before);
    shell.ok(&format!("admin remove 3 --drop-history {CLUSTER}"));
    new.wait().unwrap();
}

#[test]
fn a_dead_holders_parts_are_missing_also_on_a_holder_that_has_never_heard_it() {
    let shell = Shell::with_cluster("--parts 2");
    shell.kill("c/node-4/pid");
    until_status(&shell, 6, "missing_parts", json!([2, 4, 6, 8]));
    shell.kill("c/node-6/pid");
    let mut witness = shell.serve("c/node-6");
    until_status(&shell, 6, "ready", json!(true));
    until_status(&shell, 6, "missing_parts", json!([2, 4, 6, 8]));
    let mut holder = shell.serve("c/node-4");
    (1..=6).for_each(|id| until_status(&shell, id, "missing_parts", json!([])));
    witness.wait().and(holder.wait()).unwrap();
}
