//! A state outgrows its disks while it is being written, and answers as one that never moved.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_server::ServerConfig;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Runs `work` while blocks are committed from `first` on, and returns the last of them.
fn under_load(shell: &Shell, first: u64, work: impl FnOnce()) -> u64 {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut block = first;
            while !done.load(Relaxed) || block == first {
                let answers = shell.script(CLUSTER, &block_lines(block));
                assert!(answers.iter().all(|it| it.get("error").is_none()), "{answers:?}");
                block += 1;
            }
            block - 1
        });
        let worked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        done.store(true, Relaxed);
        worked.unwrap();
        load.join().unwrap()
    })
}

fn block_lines(block: u64) -> [Value; 3] {
    let keys: Vec<_> = (1..=20_u64).map(|n| format!("{:#x}{block:058x}", n % 2 + 2 * n)).collect();
    let leaves = json!({"notes": keys, "nullifiers": keys, "public_data": [["0x77", keys[0]]]});
    [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": leaves}),
        json!({"op": "commit", "fork": "f"}),
    ]
}

fn answers(shell: &Shell, target: &str, block: u64) -> Vec<Value> {
    let mut questions = vec![json!({"op": "roots", "block": block})];
    for tree in ["notes", "nullifiers", "public_data"] {
        for index in (0..20_000).step_by(1500) {
            questions.push(json!({"op": "leaf", "block": block, "tree": tree, "index": index}));
            questions.push(json!({"op": "path", "block": block, "tree": tree, "index": index}));
            let key = format!("{index:#x}{}", "1".repeat(59));
            questions
                .push(json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": key}));
        }
    }
    shell.script(target, &questions)
}

/// The same answers as a cluster of one that is given the same blocks.
fn assert_true_to_a_whole_base(shell: &Shell, target: &str, tip: u64) {
    let reference = Shell::with_cluster("--voters 1 --leaves 60000");
    reference.script(CLUSTER, &(1..=tip).flat_map(block_lines).collect::<Vec<_>>());
    // After a restore its number is not its height.
    let number = shell.json(&format!("tip {target} --json"))["block"].as_u64().unwrap();
    assert_eq!(u64::from(forkwood_trees::BlockNumber(number).serial()), tip);
    assert_eq!(answers(shell, target, number), answers(&reference, CLUSTER, tip));
}

fn add_holders(shell: &Shell, count: usize) {
    (0..count).for_each(|_| drop(shell.ok("cluster add --dir c --holder")));
}

fn until_base_is_gone(shell: &Shell, id: u64) {
    let parts = || std::fs::read_dir(shell.path(format!("c/node-{id}/data/base"))).unwrap();
    let is_part = |it: std::fs::DirEntry| it.file_name().to_string_lossy().starts_with("part-");
    eventually("the whole base is deleted", || !parts().flatten().any(is_part));
}

#[test]
fn a_whole_base_becomes_spread_and_then_takes_more_holders() {
    let shell = Shell::with_cluster("--leaves 60000 --history-blocks 4");
    let pids = || [1, 2, 3].map(|id| shell.read(&format!("c/node-{id}/pid")));
    let before = pids();
    let tip = under_load(&shell, 1, || {
        add_holders(&shell, 3);
        shell.until_spread_over(4..=6);
        (1..=3).for_each(|id| until_base_is_gone(&shell, id));
        add_holders(&shell, 3);
        shell.ok(&format!("admin set width=2 {CLUSTER}"));
        shell.until_spread_over(4..=9);
    });
    assert_eq!(pids(), before);
    shell.ok("cluster down --dir c");
    for id in 1..=9 {
        shell.ok(&format!("verify --data c/node-{id}/data"));
    }
    shell.ok("cluster up --dir c");
    assert_true_to_a_whole_base(&shell, CLUSTER, tip);
}

#[test]
fn a_write_protected_backup_is_restored_onto_holders_that_each_get_their_share() {
    let shell = Shell::with_cluster("--voters 1 --leaves 60000 --history-blocks 4");
    shell.script(CLUSTER, &(1..=9).flat_map(block_lines).collect::<Vec<_>>());
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let chmod =
        |mode| std::process::Command::new("chmod").args(["-R", mode]).arg(shell.path("b")).status();
    assert!(chmod("a-w").unwrap().success());

    let [voter, second, third] = free_addresses();
    shell.ok(&format!(
        "init --dir new --parts 3 --extent-level 12 --voters {voter} --followers {second},{third}"
    ));
    // The root of a volume is not quite empty.
    std::fs::create_dir_all(shell.path("new/node-1/data/lost+found")).unwrap();
    for id in 1..=3 {
        shell.ok(&format!("restore --from b --config new/node-{id}/server.toml"));
        assert!(shell.ok(&format!("verify --data new/node-{id}/data")).contains("no backup"));
    }
    // Shares are even in bytes, and an extent of notes takes a third of another's.
    assert_eq!([1, 2, 3].map(|id| shell.extents_in(&format!("new/node-{id}"))), [10, 5, 5]);
    shell.fails("restore --from b --config new/node-1/server.toml", &["not empty"]);
    assert!(chmod("u+w").unwrap().success());

    let _servers = shell.found_and_serve("new");
    let new = "--cluster new/client.toml";
    shell.script(new, &block_lines(10));
    assert_true_to_a_whole_base(&shell, new, 10);
}

#[test]
fn on_real_hosts_a_whole_base_stays_until_every_copy_is_there_and_holders_learn_revocations() {
    let (shell, [voter, first, second]) = (Shell::new(), free_addresses());
    shell.ok(&format!("init --dir c --voters {voter} --leaves 60000"));
    shell.ok("found --config c/node-1/server.toml --history-blocks 4");
    let mut server = shell.serve("c/node-1");
    shell.script(CLUSTER, &(1..=6).flat_map(block_lines).collect::<Vec<_>>());
    shell.ok(&format!("admin set copies=2 {CLUSTER}"));
    shell.ok(&format!("admin revoke thief {CLUSTER}"));
    for (address, zone) in [(first, "a"), (second, "b")] {
        let steps =
            shell.ok(&format!("issue server {address} --holder --zone {zone} --new-zone --dir c"));
        assert!(steps.contains("forkwood serve"), "{steps}");
    }
    let _first = [shell.serve("c/node-2")];
    eventually("one holder has every tree", || shell.extents_in("c/node-2") >= 3);

    server.kill().and_then(|()| server.wait()).unwrap();
    let _server = [shell.serve("c/node-1")];
    shell.script(CLUSTER, &(7..=20).flat_map(block_lines).collect::<Vec<_>>());
    shell.until_dropped_to(10);
    assert!(shell.path("c/node-1/data/base/part-1").exists());

    let _second = [shell.serve("c/node-3")];
    shell.until_spread_over(2..=3);
    until_base_is_gone(&shell, 1);
    assert_true_to_a_whole_base(&shell, CLUSTER, 20);
    let refusing = || shell.status().to_string().matches(r#""revoked":["thief"]"#).count();
    eventually("every server refuses it", || refusing() == 3);
    for holder in ["c/node-2", "c/node-3"] {
        shell.sh(holder, "grep -q thief data/extents/holder");
    }
}

#[test]
fn a_growth_passes_over_an_archive_that_its_config_does_not_name() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --copies 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let first_roots = || shell.script(CLUSTER, &[json!({"op": "roots", "block": 1})]);
    let (before, config) = (first_roots(), "c/node-2/server.toml");
    let unnamed = shell.read(config).replace("archive = true", "");
    shell.write(config, unnamed);
    shell.kill("c/node-2/pid");
    shell.ok("cluster up --dir c");
    add_holders(&shell, 1);
    until_base_is_gone(&shell, 1);
    shell.commit_blocks(CLUSTER, 9..=20);
    shell.until_dropped_to(10);
    assert!(shell.path("c/node-2/data/base/part-1").exists());
    eventually("the archive answers", || first_roots() == before);
}

#[test]
fn a_whole_base_that_was_restored_from_a_spread_one_grows() {
    let (shell, old, [voter, holder]) =
        (Shell::new(), "--cluster old/client.toml", free_addresses());
    shell.ok("cluster up --dir old --voters 1 --followers 1 --parts 2 --history-blocks 4");
    shell.commit_blocks(old, 1..=8);
    let before = answers(&shell, old, 8);
    shell.ok(&format!("backup {old} --to b"));

    shell.ok(&format!("init --dir c --voters {voter} --copies 1"));
    shell.ok("restore --from b --config c/node-1/server.toml");
    shell.ok("found --config c/node-1/server.toml");
    shell.ok(&format!("issue server {holder} --holder --zone a --dir c"));
    let _servers = ["c/node-1", "c/node-2"].map(|dir| shell.serve(dir));
    until_base_is_gone(&shell, 1);
    assert_eq!(answers(&shell, CLUSTER, 8), before);
}

#[test]
fn a_voter_whose_whole_base_is_from_before_the_growth_rejoins_also_if_it_is_damaged() {
    let shell = Shell::with_cluster("--leaves 60000 --history-blocks 4");
    shell.script(CLUSTER, &(1..=8).flat_map(block_lines).collect::<Vec<_>>());
    shell.ok("cluster down --dir c");
    let (data, old) = (shell.path("c/node-1/data"), shell.path("old"));
    forkwood_cluster::local::copy_tree(&data, &old).unwrap();
    shell.ok("cluster up --dir c");
    add_holders(&shell, 3);
    (1..=3).for_each(|id| until_base_is_gone(&shell, id));

    for lost in [None, Some("layers/7"), Some("base/part-1/manifest")] {
        shell.kill("c/node-1/pid");
        std::fs::remove_dir_all(&data).unwrap();
        forkwood_cluster::local::copy_tree(&old, &data).unwrap();
        lost.inspect(|file| std::fs::remove_file(data.join(file)).unwrap());
        shell.ok("cluster up --dir c");
        until_base_is_gone(&shell, 1);
    }
    assert_true_to_a_whole_base(&shell, CLUSTER, 8);
}

#[test]
fn a_base_is_spread_beside_a_dead_voter_a_dead_follower_and_a_drained_one() {
    let shell = Shell::with_cluster("--followers 2 --leaves 60000");
    ["c/node-3/pid", "c/node-4/pid"].into_iter().for_each(|pid| shell.kill(pid));
    shell.ok(&format!("admin drain 5 {CLUSTER}"));
    add_holders(&shell, 3);
    shell.until_spread_over(6..=8);
    [1, 2, 5].into_iter().for_each(|id| until_base_is_gone(&shell, id));
}

#[test]
fn a_whole_base_folds_by_itself_again_once_its_first_holder_is_removed() {
    let shell = Shell::with_cluster("--voters 1 --leaves 60000 --history-blocks 2");
    add_holders(&shell, 1);
    eventually("it has extents", || shell.extents_in("c/node-2") > 0);
    shell.ok(&format!("admin remove 2 {CLUSTER}"));
    shell.kill("c/node-2/pid");
    shell.script(CLUSTER, &(1..=20).flat_map(block_lines).collect::<Vec<_>>());
    eventually("it has folded", || !shell.path("c/node-1/data/layers/10").exists());
    assert_true_to_a_whole_base(&shell, CLUSTER, 20);
}

#[test]
fn a_new_holder_makes_up_for_a_lost_one_with_no_command() {
    let shell = Shell::with_cluster("--holders 3 --leaves 60000");
    shell.ok(&format!("admin set dead_after_ms=1000 {CLUSTER}"));
    shell.kill("c/node-6/pid");
    add_holders(&shell, 1);
    shell.until_spread_over([4, 5, 7]);
    ["c/node-4/pid", "c/node-5/pid"].into_iter().for_each(|pid| shell.kill(pid));
    assert_true_to_a_whole_base(&shell, CLUSTER, 0);
}

#[test]
fn a_new_server_does_not_take_after_an_ended_archive() {
    for layout in ["--followers b --parts 2", "--followers b"] {
        let shell = Shell::new();
        shell.ok(&format!("init --dir c --voters a {layout}"));
        shell.ok("issue server d --archive --dir c");
        let ended = shell.read("c/node-3/server.toml").replace("archive = true", "");
        shell.write("c/node-3/server.toml", ended);
        shell.ok("issue server e --dir c");
        let settings = |id| {
            let config =
                ServerConfig::load(shell.path(format!("c/node-{id}/server.toml"))).unwrap();
            (config.takes_clients, config.archive)
        };
        assert_eq!(settings(4), settings(2));
    }
}
