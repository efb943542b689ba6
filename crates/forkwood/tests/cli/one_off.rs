//! The commands that people type to look at a chain, prove things about it and rewind it.

use crate::support::{CLUSTER, Shell, eventually};

fn three_blocks() -> Shell {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell
}

#[test]
fn a_leaf_is_found_by_index_or_key_at_any_block() {
    let shell = three_blocks();
    let slot = shell.json(&format!("leaf {CLUSTER} public_data --key 0x77 --block 2"));
    assert!(slot["leaf"]["value"].as_str().unwrap().ends_with("02"), "{slot}");
    let note = shell.json(&format!("leaf {CLUSTER} notes --key 0x1002"));
    assert_eq!((&note["index"], &note["added_in"]), (&20.into(), &2.into()));
    assert_eq!(shell.json(&format!("leaf {CLUSTER} notes 20")), note);
    shell.fails(&format!("leaf {CLUSTER} notes 60"), &["only 60 leaves"]);
    shell.fails(&format!("leaf {CLUSTER} nullifiers --key 0x1003 --block 2"), &["lacks"]);
    shell.fails(&format!("leaf {CLUSTER} shrubs 0"), &["shrubs"]);
    shell.fails(&format!("block {CLUSTER} 4"), &["block_not_found"]);
}

#[test]
fn a_proof_holds_only_for_its_own_claim_and_root() {
    let shell = three_blocks();
    let root = |block: u64, tree: &str| {
        let header = shell.json(&format!("block {CLUSTER} {block} --json"));
        header["trees"][tree]["root"].as_str().unwrap().to_owned()
    };
    for (tree, which, claim, truth, lie) in [
        ("notes", "20", "holds", "1002\"", "1004\""),
        ("public_data", "--key 0x77", "holds", "0003\"", "0004\""),
        ("nullifiers", "--key 0x1004", "lacks", "1004\"", "2001\""),
    ] {
        let proof = shell.ok(&format!("proof get {CLUSTER} {tree} {which}"));
        shell.write("p.json", &proof);
        let check = format!("proof check p.json --tree {tree} --root {}", root(3, tree));
        assert!(shell.ok(&check).contains(claim));
        assert!(shell.ok(&format!("proof check p.json {CLUSTER}")).contains(claim));
        shell
            .fails(&format!("proof check p.json --tree {tree} --root {}", root(2, tree)), &["NOT"]);
        shell.write("p.json", proof.replacen(truth, lie, 1));
        shell.fails(&check, &["NOT"]);
    }
    shell.fails("proof check p.json", &["--root"]);
    let check = format!("proof check p.json --root {}", root(3, "notes"));
    shell.fails(&check, &["--tree"]);
    shell.fails(&format!("{check} --tree notes"), &["is of nullifiers"]);
}

#[test]
fn a_proof_is_valid_only_at_its_own_block_and_only_while_that_is_canonical() {
    let shell = three_blocks();
    shell.write("p.json", shell.ok(&format!("proof get {CLUSTER} notes 20 --block 2")));
    let check = format!("proof check p.json {CLUSTER}");
    assert!(shell.ok(&check).ends_with("at block 2 (the tip is 3)\n"));
    shell.ok(&format!("rewind {CLUSTER} --to 1 --yes"));
    shell.fails(&check, &["block 2", "dropped"]);
    shell.commit_blocks(CLUSTER, 4..=5);
    shell.fails(&check, &["block 2", "dropped"]);
}

#[test]
fn a_rewind_happens_only_once_it_is_confirmed() {
    let shell = three_blocks();
    let tip = || shell.json(&format!("tip {CLUSTER} --json"))["block"].clone();
    let rewind = format!("rewind {CLUSTER} --to 2");
    shell.fails(&rewind, &["drops 1 block", "not confirmed"]);
    assert!(!shell.output(&rewind, b"y\n").status.success());
    shell.fails(&format!("{rewind} --from 1 --yes"), &["the tip is now block 3"]);
    assert_eq!(tip(), 3);

    shell.ok_with(&rewind, b"rewind\n");
    assert_eq!(tip(), 2);
    assert!(shell.ok(&format!("block {CLUSTER} 3")).contains("dropped"));
    shell.commit_blocks(CLUSTER, 4..=4);
    assert_eq!(shell.json(&format!("block {CLUSTER} --height 3 --json"))["block"], 4);
    shell.ok(&format!("finalize {CLUSTER} 4 --yes"));
    shell.fails(&format!("{rewind} --yes"), &["finalized"]);
}

#[test]
fn finality_and_a_shorter_history_need_a_confirmation() {
    let shell = three_blocks();
    shell.fails(&format!("finalize {CLUSTER} 3"), &["No rewind", "not confirmed"]);
    shell.fails(&format!("admin history 1 {CLUSTER}"), &["final and unreadable", "not confirmed"]);
    shell.ok(&format!("rewind {CLUSTER} --to 1 --yes"));
}

#[test]
fn a_window_that_is_shorter_than_finality_is_warned_of_and_a_longer_one_is_priced() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 3");
    let status = || shell.ok(&format!("status {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok(&format!("finalize {CLUSTER} 1 --yes"));
    assert!(!status().contains("Warning"));
    shell.commit_blocks(CLUSTER, 4..=6);
    shell.ok(&format!("finalize {CLUSTER} 2 --yes"));
    eventually("it warns", || status().contains("4 blocks behind the tip, but a window of 3"));

    let longest = format!("admin history 16384 {CLUSTER}");
    shell.fails(&longest, &["grows from 3 to 16384", "iB of disk", "not confirmed"]);
    shell.ok(&format!("{longest} --yes"));
    eventually("it warns no more", || !status().contains("Warning"));
    shell.fails(&format!("admin history 16385 {CLUSTER} --yes"), &["16384"]);
}

#[test]
fn every_shell_gets_completions() {
    for name in ["bash", "zsh", "fish"] {
        assert!(Shell::new().ok(&format!("completions {name}")).contains("hand-over"));
    }
}

#[test]
fn events_and_changes_show_what_each_block_wrote() {
    let shell = three_blocks();
    let event = shell.json(&format!("events {CLUSTER} --after-block 1 --changes --count 1"));
    assert_eq!((&event["event"], &event["block"]), (&"committed".into(), &2.into()));
    let slot = shell.json(&format!("leaf {CLUSTER} public_data --key 0x77 --block 2"));
    assert_eq!(event["trees"]["public_data"][0]["leaf"], slot["leaf"]);
    assert_eq!(event["trees"]["notes"][0]["index"], 20);
    assert_eq!(shell.json(&format!("changes {CLUSTER} 2"))["trees"], event["trees"]);
    let next = shell.json(&format!("events {CLUSTER} --cursor {} --count 1", event["cursor"]));
    assert_eq!(next["block"], 3);
    shell.fails(&format!("changes {CLUSTER} 4"), &["block_not_found"]);

    shell.commit_blocks("--data store", 1..=3);
    for target in [CLUSTER, "--data store"] {
        let answers = shell.script(target, &[serde_json::json!({"op": "changes", "block": 2})]);
        assert_eq!(answers[0]["trees"], event["trees"]);
    }
}

#[test]
fn finality_that_has_stalled_is_warned_of() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 3");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok(&format!("finalize {CLUSTER} 1 --yes"));
    shell.commit_blocks(CLUSTER, 4..=16);
    let status = shell.ok(&format!("status {CLUSTER}"));
    assert!(status.contains("blocks behind the tip"), "finality has stalled with no warning");
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    let warnings = shell.json(&format!("status {CLUSTER} --json"))["warnings"].to_string();
    assert!(warnings.contains("15 blocks behind the tip"), "{warnings}");
}

#[test]
fn a_voter_that_was_started_too_early_can_be_founded() {
    let (shell, addresses) = (Shell::new(), crate::support::free_addresses::<3>());
    shell.ok(&format!("init --dir c --voters {}", addresses.join(",")));
    let mut server = shell.serve("c/node-1");
    eventually("it waits for its peers", || shell.path("c/node-1/data/raft/log").exists());
    server.wait().unwrap();
    shell.ok("found --config c/node-1/server.toml");
}
