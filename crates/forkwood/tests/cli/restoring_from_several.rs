//! A further source never makes a restore give less, and what is restored is what the log gave.

use crate::directories::assert_does_not_start;
use crate::followed_backup::{NEW, Running, until_covered};
use crate::last_copies::until_status;
use crate::old_data::ready_servers;
use crate::restoring_holders::{found_and_serve, init, mv, restore};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_store::{Options, Store};
use serde_json::{Value, json};

#[test]
fn a_survivor_that_went_back_to_the_block_brings_no_later_finality_into_a_cut() {
    let shell = Shell::with_cluster("--voters 1");
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 1..=6);
    until_covered(&shell, "b", 6);
    for command in ["rewind --to 4", "finalize 4", "admin history 1"] {
        shell.ok(&format!("{command} --yes {CLUSTER}"));
    }
    drop(follower);
    shell.ok("cluster down --dir c");

    let said = shell.ok("restore --from b c/node-1/data --block 4 --data both");
    let chain = Store::open(&shell.path("both"), Options::default()).unwrap().chain();
    assert_eq!([chain.oldest, chain.finalized, chain.tip].map(|it| it.number.0), [0, 0, 4]);
    assert!(said.contains("finalizations are left out"), "{said}");
    assert!(said.contains("Every revocation and limit that --from has is kept"), "{said}");
    let said = shell.ok("restore --from c/node-1/data --block 4 --data alone");
    assert!(said.contains("final up to block 4") && !said.contains("left out"), "{said}");
}

#[test]
fn a_survivor_costs_a_followed_backup_none_of_its_history() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 9..=40);
    until_covered(&shell, "b", 40);
    let reads = Vec::from_iter((0..=40).map(|block| json!({"op": "roots", "block": block})));
    let roots = shell.script(CLUSTER, &reads);
    assert!(roots.iter().all(|answer| answer.get("error").is_none()), "{roots:?}");
    drop(follower);
    eventually("the voter has folded", || !shell.path("c/node-1/data/layers/12").exists());
    shell.ok("cluster down --dir c");
    shell.ok("restore --from b c/node-1/data --data gathered");
    assert_eq!(shell.script("--data gathered", &reads), roots);
    shell.ok("verify --data gathered");
}

#[test]
fn a_cluster_that_takes_a_lost_ones_clients_is_not_founded_without_its_data() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok(&format!("init --dir new --keep-authority c --voters {}", free_addresses::<1>()[0]));
    shell.fails(&restore("not-mounted", "new", 2), &["holds no complete backup"]);
    shell.fails("found --config new/node-2/server.toml", &["Run `forkwood restore` first"]);
    shell.ok(&restore("b", "new", 2));
    shell.ok("found --config new/node-2/server.toml");
}

/// A lost cluster whose follower 2 has missed a revocation, which holder 3 has.
fn lost_with_bob_revoked() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --holders 1 --copies 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.kill("c/node-2/pid");
    shell.ok(&format!("admin revoke bob {CLUSTER}"));
    // Only the data is to tell of it.
    shell.sh(".", "rm -f c/authority/revoked");
    eventually("the holder has saved it", || {
        let saved = std::fs::read(shell.path("c/node-3/data/extents/holder")).unwrap();
        saved.windows(4).any(|it| it == b"\x03bob")
    });
    shell.ok("cluster down --dir c");
    shell
}

fn assert_bob_is_refused(shell: &Shell) {
    let read = |file| shell.read(file).parse::<toml::Table>().unwrap();
    let mut config = read("new/client.toml");
    config["tls"] = read("bob/client.toml")["tls"].clone();
    shell.write("bob/new.toml", config.to_string());
    shell.fails("tip --cluster bob/new.toml", &["revoked"]);
}

#[test]
fn a_kept_holder_that_is_restored_first_still_gives_its_revocations() {
    let shell = lost_with_bob_revoked();
    init(&shell, "new", 1, 1, "--copies 1 --keep-authority c");
    mv(&shell, "c/node-3/data", "new/node-5/data");
    for id in [5, 4] {
        shell.ok(&restore("c/node-2/data new/node-5/data", "new", id));
    }
    let _servers = found_and_serve(&shell, "new", 4..=5);
    assert_bob_is_refused(&shell);
}

#[test]
fn a_revocation_that_only_a_holder_has_is_kept() {
    let shell = lost_with_bob_revoked();
    shell.ok(&format!("init --dir new --keep-authority c --voters {}", free_addresses::<1>()[0]));
    shell.ok(&restore("c/node-2/data c/node-3/data", "new", 4));
    shell.ok("found --config new/node-4/server.toml");
    let mut server = shell.serve("new/node-4");
    eventually("it serves", || shell.output(&format!("tip {NEW}"), b"").status.success());
    assert_bob_is_refused(&shell);
    assert!(server.wait().unwrap().success());
}

#[test]
fn a_server_that_is_filled_from_a_followed_backup_has_the_clusters_map() {
    let shell = Shell::with_cluster("--holders 2 --copies 1 --leaves 500 --history-blocks 2");
    let follower = Running::following(&shell);
    shell.ok(&format!("admin set copies=2 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=6);
    until_covered(&shell, "b", 6);
    drop(follower);
    shell.kill("c/node-3/pid");
    let refill = |from| {
        std::fs::remove_dir_all(shell.path("c/node-3/data")).unwrap();
        shell.ok(&restore(from, "c", 3));
    };
    refill("b --block 4");
    assert_does_not_start(&shell, "c/node-3", "only a new cluster");
    refill("b");
    shell.ok("cluster up --dir c");
    let hand_over = format!("admin hand-over 3 {CLUSTER}");
    eventually("it leads", || shell.output(&hand_over, b"").status.success());
    assert_eq!(shell.json(&format!("admin settings --json {CLUSTER}"))["settings"]["copies"], 2);
}

#[test]
fn a_backup_in_shares_is_restored_beside_an_archive_that_stopped_within_its_log() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --leaves 30000 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=4);
    let follow = format!("backup {CLUSTER} --to b --share 1/1");
    shell.ok(&follow);
    let follower = Running::start(&shell, &format!("{follow} --follow"));
    shell.commit_blocks(CLUSTER, 5..=40);
    let folded =
        || shell.json(&format!("status {CLUSTER} --json"))["servers"][1]["folded"].as_u64();
    eventually("the archive has folded", || folded() > Some(10));
    shell.kill("c/node-2/pid");
    shell.commit_blocks(CLUSTER, 41..=41);
    until_covered(&shell, "b", 41);
    drop(follower);
    shell.ok("restore --from b c/node-2/data --data gathered");
    let reads = Vec::from_iter((0..=41).map(|block| json!({"op": "roots", "block": block})));
    let restored = shell.script("--data gathered", &reads);
    assert!(restored.iter().all(|answer| answer.get("error").is_none()), "{restored:?}");
    init(&shell, "new", 1, 1, "--copies 1 --leaves 30000");
    for id in 1..=2 {
        shell.ok(&format!("{} --block 8", restore("b c/node-2/data", "new", id)));
        shell.ok(&format!("verify --data new/node-{id}/data"));
    }
}

#[test]
fn a_source_whose_chain_cannot_be_looked_at_is_not_left_out() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("cluster down --dir c");
    shell.sh("c/node-1/data", "rm chain && ln -s nowhere chain");
    shell.fails("restore --from b c/node-1/data --data d", &["cannot open c/node-1/data"]);
}

/// A restored cluster whose archive 2 has never started, and its voter.
fn restored_with_an_archive() -> (Shell, Running) {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    restored_from(shell, 1)
}

fn restored_from(shell: Shell, archives: u64) -> (Shell, Running) {
    restore_and_found(&shell, archives);
    let voter = serve_the_voter(&shell);
    (shell, voter)
}

fn restore_and_found(shell: &Shell, archives: u64) {
    let [voter] = free_addresses();
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok(&format!("init --dir new --voters {voter}"));
    for id in 2..=1 + archives {
        let [archive] = free_addresses();
        shell.ok(&format!("issue server {archive} --archive --offline --dir new"));
        shell.sh("new", &format!("cp node-1/genesis.toml node-{id}/"));
    }
    for id in 1..=1 + archives {
        shell.ok(&restore("b", "new", id));
        shell.ok(&format!("found --config new/node-{id}/server.toml"));
    }
}

fn serve_the_voter(shell: &Shell) -> Running {
    let voter = Running(shell.serve("new/node-1"));
    eventually("it serves", || ready_servers(shell, "new/client.toml") == 1);
    voter
}

fn error_at_block_1(shell: &Shell) -> Value {
    shell.script(NEW, &[json!({"op": "roots", "block": 1})])[0]["error"].take()
}

#[test]
fn a_restored_archive_is_missed_before_its_first_start() {
    let (shell, _voter) = restored_with_an_archive();
    assert_eq!(error_at_block_1(&shell), "unavailable");
    shell.fails(&format!("backup {NEW} --to later"), &["--allow-missing-history"]);
    shell.fails(&format!("admin remove 2 {NEW}"), &["--drop-history"]);
    let _archive = Running(shell.serve("new/node-2"));
    eventually("both serve", || ready_servers(&shell, "new/client.toml") == 2);
    assert_eq!(error_at_block_1(&shell), Value::Null);
    assert!(shell.ok(&format!("backup {NEW} --to later")).contains("its history from block 0"));
}

#[test]
fn so_it_is_until_it_has_run_with_the_history_that_it_was_founded_with() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=3);
    until_status(&shell, 1, "folded", json!(2));
    shell.ok("cluster add --dir c --archive");
    shell.commit_blocks(CLUSTER, 4..=8);
    let (shell, _voter) = restored_from(shell, 1);
    let error_at =
        |block| shell.script(NEW, &[json!({"op": "roots", "block": block})])[0]["error"].take();
    let serve_the_archive = || {
        let archive = Running(shell.serve("new/node-2"));
        eventually("both serve", || ready_servers(&shell, "new/client.toml") == 2);
        archive
    };
    shell.sh("new/node-2", "mkdir volume && mv data history-of-* volume");
    let archive = serve_the_archive();
    assert_eq!(error_at(4), "unavailable");
    shell.fails(&format!("backup {NEW} --to later"), &["--allow-missing-history"]);
    shell.fails(&format!("admin remove 2 {NEW}"), &["--drop-history"]);
    drop(archive);

    // That history alone can say that it never had the first blocks.
    shell.sh("new/node-2", "rm -r data history-of-* && mv volume/* .");
    let _archive = serve_the_archive();
    assert_eq!([error_at(1), error_at(4)], [json!("block_pruned"), Value::Null]);
    assert!(shell.ok(&format!("backup {NEW} --to later")).contains("its history from block 2"));
}

#[test]
fn on_an_empty_mount_point_it_calls_no_block_pruned_at_any_moment_of_its_first_start() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    restore_and_found(&shell, 1);
    shell.sh("new/node-2", "mkdir volume && mv data history-of-* volume");
    let question = json!({"op": "roots", "block": 1}).to_string();
    let said =
        || String::from_utf8(shell.output(&format!("run {NEW}"), question.as_bytes()).stdout);
    shell.sh("new", "sed -i 's/^retry_ms.*/retry_ms = 300/' client.toml");
    let _servers = [2, 1].map(|id| Running(shell.serve(&format!("new/node-{id}"))));
    // Four at once, since the moment is short.
    let ask_until_it_answers = || {
        eventually("the archive answers", || {
            let said = said().unwrap();
            assert!(!said.contains("block_pruned"), "{said}");
            said.contains("may be in a history")
        })
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(ask_until_it_answers))));
}

#[test]
fn an_emptied_archive_waits_for_a_restored_one_that_has_yet_to_start() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    let (shell, _voter) = restored_from(shell, 2);
    let ready = || ready_servers(&shell, "new/client.toml");
    let whole = Running(shell.serve("new/node-2"));
    eventually("one with its history waits for nobody", || ready() == 2);
    drop(whole);
    shell.sh("new/node-2", "rm -r data history-of-*");
    let _emptied = Running(shell.serve("new/node-2"));
    let status = || shell.output(&format!("status {NEW} --json"), b"").stdout;
    eventually("it waits", || {
        String::from_utf8_lossy(&status()).contains("server 3 may have some")
    });
    let _other = Running(shell.serve("new/node-3"));
    eventually("all are ready", || ready() == 3);
}

#[test]
fn one_that_was_issued_before_the_founding_and_started_empty_is_replaced() {
    let (shell, _voter) = restored_with_an_archive();
    let error_at_1 = || shell.script(NEW, &[json!({"op": "roots", "block": 1})]).remove(0);
    shell.sh("new/node-2", "rm -r data history-of-*");
    let _archive = Running(shell.serve("new/node-2"));
    eventually("both serve", || ready_servers(&shell, "new/client.toml") == 2);
    let refusal = error_at_1();
    assert!(refusal["message"].as_str().unwrap().contains("replace the archive"), "{refusal}");
    shell.ok(&format!("admin remove 2 --drop-history --yes {NEW}"));
    assert_eq!(error_at_1()["error"], "block_pruned");
    shell.ok(&format!("backup {NEW} --to later"));
}

#[test]
fn a_restored_archive_that_is_removed_before_its_first_start_is_not_expected_again() {
    let (shell, voter) = restored_with_an_archive();
    shell.ok(&format!("admin remove 2 --drop-history {NEW}"));
    drop(voter);
    // As on a founder that starts late.
    shell.write(
        "new/node-1/data/first-archives.json",
        json!({"2": free_addresses::<1>()[0]}).to_string(),
    );
    let _voter = serve_the_voter(&shell);
    assert_eq!(error_at_block_1(&shell), "block_pruned");
}

#[test]
fn a_revocation_that_only_a_gathered_state_has_is_kept_beside_a_further_survivor() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.sh("", "cp -r c/authority before");
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 1..=3);
    until_status(&shell, 2, "tip", json!(3));
    shell.kill("c/node-2/pid");
    shell.ok(&format!("admin revoke bob {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 4..=4);
    until_covered(&shell, "b", 4);
    drop(follower);
    shell.ok("cluster down --dir c");
    shell.sh("", "rm -r c/authority && mv before c/authority");
    shell.ok("restore --from b --block 1 --data gathered");
    shell.ok(&format!("init --dir new --keep-authority c --voters {}", free_addresses::<1>()[0]));
    shell.ok(&format!("{} --block 1", restore("gathered c/node-2/data", "new", 3)));
    shell.ok("found --config new/node-3/server.toml");
    let _servers = [shell.serve("new/node-3")];
    eventually("it serves", || shell.output(&format!("tip {NEW}"), b"").status.success());
    assert_bob_is_refused(&shell);
}

#[test]
fn a_server_that_is_filled_from_an_archive_is_ready_only_with_the_layers_that_holders_need() {
    let layout = "--voters 1 --followers 1 --archives 1 --holders 1 --copies 1 --history-blocks 2";
    let shell = Shell::with_cluster(layout);
    // These are too few for the floor to rise.
    shell.commit_blocks(CLUSTER, 1..=6);
    until_status(&shell, 3, "folded", json!(5));
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "rm -r data");
    shell.ok(&restore("b", "c", 2));
    shell.ok("cluster up --dir c");
    assert!(shell.path("c/node-1/data/layers/1").exists());
    assert!(shell.path("c/node-2/data/layers/1").exists(), "it is ready without them");
}
