//! A backup that follows the log is restored at any of its blocks, or says what it lacks.

use crate::restoring_holders::{found_and_serve, init, mv, restore};
use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually, free_addresses, http_get};
use forkwood_cluster::layout::Layout;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Child;
use std::time::Duration;

pub const NEW: &str = "--cluster new/client.toml";

/// A command that is killed when this is dropped.
pub struct Running(pub Child);

impl Running {
    pub fn start(shell: &Shell, line: &str) -> Self {
        Self(shell.command(line).spawn().unwrap())
    }

    /// Returns once the follower is current. Until then `verify` could take its directory from it.
    pub fn following(shell: &Shell) -> Self {
        Self::start(shell, &follow()).current()
    }

    pub fn current(mut self) -> Self {
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines();
        let is_current = lines.any(|line| line.unwrap().ends_with("is current."));
        assert!(is_current, "{}", self.end().1);
        self
    }

    /// Whether it succeeded, and all that it printed.
    pub fn end(&mut self) -> (bool, String) {
        eventually("the command ends", || self.0.try_wait().unwrap().is_some());
        let out = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        let errors = std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap();
        (self.0.wait().unwrap().success(), out + &errors)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _it_may_have_ended = self.0.kill();
        self.0.wait().unwrap();
    }
}

/// Runs a command for a random time of up to `most_ms`.
pub fn kill_at_random(shell: &Shell, line: &str, most_ms: u64) {
    let _killed = Running::start(shell, line);
    std::thread::sleep(Duration::from_millis(rand::random_range(0..most_ms)));
}

#[track_caller]
pub fn until_covered(shell: &Shell, dir: &str, block: u64) {
    let verdict = || shell.output(&format!("verify --data {dir}"), b"").stdout;
    let covered = [format!(" to {block}. Only"), format!("covers block {block}. Only")];
    eventually("the backup has the block", || {
        let verdict = String::from_utf8(verdict()).unwrap();
        covered.iter().any(|words| verdict.contains(words))
    });
}

fn follow() -> String {
    format!("backup {CLUSTER} --to b --follow")
}

fn status(shell: &Shell) -> Value {
    shell.json(&format!("status {CLUSTER} --json"))
}

fn lag_s(shell: &Shell) -> Option<f64> {
    let metrics = http_get(status(shell)["servers"][0]["monitor"].as_str()?, "/metrics");
    let series = "forkwood_backup_lag_seconds{backup=\"b\"} ";
    metrics.lines().find_map(|line| line.strip_prefix(series)?.parse().ok())
}

#[test]
fn it_is_restored_at_any_block_after_its_own_kills_a_reorg_and_the_loss_of_leaders() {
    let shell = Shell::with_cluster("--leaves 30000 --history-blocks 4");
    let mut expected = std::collections::BTreeMap::new();
    let mut commit = |blocks: std::ops::RangeInclusive<u64>| {
        shell.commit_blocks(CLUSTER, blocks.clone());
        expected.insert(*blocks.end(), answers(&shell, CLUSTER));
    };
    commit(1..=3);
    (0..4).for_each(|_| kill_at_random(&shell, &follow(), 400));
    let mut follower = Running::following(&shell);
    until_covered(&shell, "b", 3);
    shell.fails(&follow(), &["another command"]);
    commit(4..=9);
    shell.ok(&format!("rewind --to 7 --yes {CLUSTER}"));
    commit(10..=11);
    for blocks in [12..=13, 14..=15] {
        let leader = status(&shell)["leader"].as_u64().unwrap();
        shell.kill(&format!("c/node-{leader}/pid"));
        commit(blocks.clone());
        until_covered(&shell, "b", *blocks.end());
        shell.ok("cluster up --dir c");
    }
    drop(follower);
    std::thread::scope(|scope| {
        let commits = scope.spawn(|| commit(16..=40));
        while !commits.is_finished() {
            kill_at_random(&shell, &follow(), 300);
        }
    });
    follower = Running::following(&shell);
    until_covered(&shell, "b", 40);

    // Block 9 was dropped later, and has left the window since.
    for (block, expected) in &expected {
        let line = format!("restore --from b --block {block} --data at-{block}");
        kill_at_random(&shell, &line, 300);
        let at = shell.path(format!("at-{block}"));
        if !at.join("chain").exists() || at.join("unfinished-restore").exists() {
            assert!(shell.ok(&line).contains(&format!("up to block {block} ")));
        }
        assert_eq!(&answers(&shell, &format!("--data at-{block}")), expected, "{block}");
    }
    shell.ok("verify --data at-9");
    assert!(shell.ok("restore --from b --data all").contains("Blocks from 41 on may be missing"));
    for block in [2, 41] {
        shell.fails(&format!("restore --from b --block {block} --data d"), &["blocks 3 to 40"]);
        assert!(!shell.path("d").exists());
    }

    eventually("the lag is short", || lag_s(&shell).is_some_and(|lag| lag < 10.0));
    shell.sh(".", &format!("kill {}", follower.0.id()));
    let (is_fine, said) = follower.end();
    assert!(is_fine && said.contains("has all that was acknowledged"), "{said}");
    let before = lag_s(&shell).unwrap();
    eventually("the lag of a stopped backup grows", || lag_s(&shell).unwrap() > before + 2.0);
}

#[test]
fn a_spread_cluster_is_restored_onto_other_holders_with_its_later_revocations() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 60000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let _follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 9..=24);
    let expected = answers(&shell, CLUSTER);
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.commit_blocks(CLUSTER, 25..=26);
    shell.ok(&format!("admin revoke bob {CLUSTER}"));
    // Only the data is to tell of it.
    shell.sh(".", "rm -f c/authority/revoked");
    shell.commit_blocks(CLUSTER, 27..=27);
    until_covered(&shell, "b", 27);

    init(&shell, "new", 1, 2, "--copies 1 --extent-level 13 --keep-authority c");
    let ids = Layout::new(&shell.path("new")).unwrap().server_ids().unwrap();
    let ids = ids[0].0..=ids[2].0;
    for id in ids.clone() {
        shell.ok(&format!("{} --block 24", restore("b", "new", id)));
        assert!(!shell.path(format!("new/node-{id}/data/base/part-1")).exists());
    }
    assert!(shell.path(format!("new/node-{}/data/layers/10", ids.start())).exists());
    let _servers = found_and_serve(&shell, "new", ids);
    assert_eq!(answers(&shell, NEW), expected);
    let revoked = &shell.json(&format!("status {NEW} --json"))["servers"][0]["revoked"];
    assert!(revoked.as_array().unwrap().contains(&json!("bob")), "{revoked}");
    shell.commit_blocks(NEW, 25..=34);

    // The layers of this many blocks are larger than the base, which is then copied instead.
    shell.commit_blocks(CLUSTER, 28..=220);
    until_covered(&shell, "b", 220);
    init(&shell, "later", 1, 1, "--copies 1");
    (1..=2).for_each(|id| _ = shell.ok(&restore("b", "later", id)));
    assert!(!shell.path("later/node-1/data/layers/100").exists());
    let _servers = found_and_serve(&shell, "later", 1..=2);
    assert_eq!(answers(&shell, "--cluster later/client.toml"), answers(&shell, CLUSTER));
}

#[test]
fn a_missing_or_damaged_stretch_is_refused_and_named() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("cluster up --dir other --voters 1");
    // Each follower goes on in a segment that is begun for it, as a full one would have it.
    let segment = |first: u64| format!("backup-log/{first:020}");
    let mut firsts = Vec::new();
    for blocks in [1..=3, 4..=6, 7..=9] {
        let first = status(&shell)["servers"][0]["applied_entries"].as_u64().unwrap();
        if !firsts.is_empty() {
            let path = shell.path("b").join(segment(first));
            forkwood_disk::Journal::open(&<_>::default(), &path, *b"FWBAKLOG", 1).unwrap();
        }
        let _follower = Running::following(&shell);
        shell.commit_blocks(CLUSTER, blocks.clone());
        until_covered(&shell, "b", *blocks.end());
        firsts.push(shell.read("b/followed").lines().next().unwrap().parse().unwrap());
    }
    let refused = |name: &str, harm: &str, words: &[&str]| {
        forkwood_cluster::local::copy_tree(&shell.path("b"), &shell.path(name)).unwrap();
        shell.sh(name, harm);
        shell.fails(&format!("verify --data {name}"), words);
        shell.fails(&format!("restore --from {name} --block 2 --data d"), words);
        assert!(!shell.path("d").exists());
    };
    let [one, two, three] = [0, 1, 2].map(|at| segment(firsts[at]));
    refused("start", &format!("rm {one}"), &["after its copy of the state and before block 4"]);
    refused("middle", &format!("rm {two}"), &["after block 3 and before block 7"]);
    refused("end", &format!("rm {three}"), &["after block 6", "is missing"]);
    refused("no-log", "rm -r backup-log", &["after its copy", "is missing"]);
    refused("cut", &format!("truncate -s -9 {three}"), &["after block 6", "damaged"]);
    refused("swapped", &format!("cp {one} {two}"), &["after block 3 and before block 7"]);
    let flip = format!("printf 'xy' | dd of={two} bs=1 seek=900 conv=notrunc status=none");
    refused("flipped", &flip, &["after block 3 and before block 7", "damaged", &two]);
    for name in ["end", "no-log", "cut"] {
        shell.fails(&format!("backup {CLUSTER} --to {name} --follow"), &["Begin a new backup"]);
    }
    // The way on that the refusal gives.
    shell.sh("flipped", &format!("rm followed {two} {three}"));
    assert!(shell.ok("restore --from flipped --data d").contains("up to block 3 "));

    shell.fails("backup --cluster other/client.toml --to b --follow", &["is of the cluster"]);
    shell.ok("cluster down --dir other");
    shell.fails(&format!("backup {CLUSTER} --to other/node-1/data --follow"), &["a server"]);
    shell.ok_with("run --data embedded", b"");
    shell.fails(&format!("backup {CLUSTER} --to embedded --follow"), &["no backup"]);
    assert!(!shell.path("embedded/backup-log").exists());
    shell.ok(&format!("init --dir new --voters {}", free_addresses::<1>()[0]));
    mv(&shell, "b", "new/node-1/data");
    shell.fails("found --config new/node-1/server.toml", &["forkwood restore"]);
}

#[test]
fn one_that_cannot_catch_up_says_so_and_keeps_what_it_has() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 4");
    shell.ok("cluster down --dir c");
    let config = "c/node-1/server.toml";
    shell.write(config, format!("log_keep_bytes = 4096\n{}", shell.read(config)));
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 1..=2);
    let follower = Running::following(&shell);
    until_covered(&shell, "b", 2);
    shell.commit_blocks(CLUSTER, 3..=3);
    until_covered(&shell, "b", 3);
    drop(follower);

    let server = || status(&shell)["servers"][0].take();
    let (needed, mut next) = (server()["applied_entries"].as_u64().unwrap(), 4..);
    eventually("the log is purged", || {
        next.next().inspect(|&block| shell.commit_blocks(CLUSTER, block..=block));
        server()["counters"]["purged_entries"].as_u64() > Some(needed + 1)
    });
    shell.fails(&follow(), &["can no longer catch up", "keeps what it has"]);
    assert!(shell.ok("restore --from b --data d").contains("up to block 3 "));
}

#[test]
fn it_does_not_follow_a_cluster_that_was_founded_again_from_the_same_files() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let mut follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 1..=4);
    until_covered(&shell, "b", 4);
    shell.ok("cluster down --dir c");
    std::fs::remove_dir_all(shell.path("c/node-1/data")).unwrap();
    std::fs::remove_file(shell.voters_file("c/node-1")).unwrap();
    shell.ok("found --config c/node-1/server.toml");
    shell.ok("cluster up --dir c");
    let (is_fine, said) = follower.end();
    assert!(!is_fine && said.contains("another chain"), "{said}");

    shell.commit_blocks(CLUSTER, 101..=120);
    let (is_fine, said) = Running::start(&shell, &follow()).end();
    assert!(!is_fine && said.contains("its block 4 is not the cluster's"), "{said}");
    assert!(shell.ok("restore --from b --data d").contains("up to block 4 "));
}

#[test]
fn a_voter_that_has_outlived_the_holders_adds_its_later_blocks() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 30000 --history-blocks 4");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 1..=12);
    until_covered(&shell, "b", 12);
    drop(follower);
    shell.ok(&format!("admin set fold_batch_bytes=0 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 13..=14);
    eventually("the voter drops a layer", || !shell.path("c/node-1/data/layers/2").exists());
    let expected = answers(&shell, CLUSTER);
    shell.ok("cluster down --dir c");

    assert!(shell.ok("restore --from c/node-1/data b --data d").contains("up to block 14 "));
    assert_eq!(answers(&shell, "--data d"), expected);
    init(&shell, "new", 1, 1, "--copies 1");
    (1..=2).for_each(|id| _ = shell.ok(&restore("c/node-1/data b", "new", id)));
    let _servers = found_and_serve(&shell, "new", 1..=2);
    assert_eq!(answers(&shell, NEW), expected);
}

#[test]
fn no_server_starts_on_a_followed_backup_or_on_a_share() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --leaves 20000");
    drop(Running::following(&shell));
    shell.ok(&format!("backup {CLUSTER} --to s --share 1/1"));
    shell.kill("c/node-2/pid");
    mv(&shell, "c/node-2/data", "lost");
    for backup in ["b", "s/share-1-of-1"] {
        mv(&shell, backup, "c/node-2/data");
        shell.fails("serve --config c/node-2/server.toml --stop-with-stdin", &["forkwood restore"]);
        mv(&shell, "c/node-2/data", backup);
    }
}

#[test]
fn a_backup_that_has_lost_files_is_not_called_current() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    for harm in ["rm backup-log/*", "rm base/part-1/0.nodes", "truncate -s 9 layers/2"] {
        let mut follower = Running::following(&shell);
        shell.sh("b", harm);
        let (is_fine, said) = follower.end();
        assert!(!is_fine && said.contains("can no longer be restored"), "{said}");
        shell.sh(".", "rm -r b");
    }
    // No start reads this file.
    drop(Running::following(&shell));
    shell.sh("b", "rm orders/1");
    let (is_fine, said) = Running::start(&shell, &follow()).end();
    assert!(!is_fine && said.contains("orders/1 has been deleted"), "{said}");
    shell.sh(".", "rm -r b");

    let share = format!("backup {CLUSTER} --to b --share 1/1");
    shell.ok(&share);
    shell.sh("b/share-1-of-1", "rm -r extents/extent-*");
    let (is_fine, said) = Running::start(&shell, &format!("{share} --follow")).end();
    assert!(!is_fine && said.contains("lacks extents"), "{said}");
}

#[test]
fn nor_is_one_that_has_lost_a_share_beside_it() {
    let shell = Shell::with_cluster("--voters 1 --leaves 500");
    let writer = |to, share| format!("backup {CLUSTER} --to {to} --share {share}/2 --follow");
    let mut follower = Running::start(&shell, &writer("b", 1));
    shell.ok(&writer("b", 2));
    follower = follower.current();
    shell.sh("b", "mv share-2-of-2 ..");
    for (is_fine, said) in [follower.end(), Running::start(&shell, &writer("b", 1)).end()] {
        assert!(!is_fine && said.contains("share-2-of-2 has been deleted or moved"), "{said}");
    }
    shell.sh("b", "rm share-1-of-2/followed-files.json");
    let mut alone = Running::start(&shell, &writer("b", 1));
    let first = BufReader::new(alone.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(first.starts_with("Not watched: 1 of the 2 shares"), "{first}");
}

#[test]
fn nor_is_one_that_has_wrong_bytes_or_lost_a_file_before_it_was_followed() {
    let shell = Shell::with_cluster("--voters 1 --leaves 500");
    shell.commit_blocks(CLUSTER, 1..=2);
    let assert_is_dead = |mut follower: Running, words| {
        let (is_fine, said) = follower.end();
        assert!(!is_fine && said.contains(words) && !said.contains("is current"), "{said}");
    };
    let follower = Running::following(&shell);
    shell.sh("b/base/part-1", "printf xy | dd of=0.leaves bs=1 seek=99 conv=notrunc status=none");
    assert_is_dead(follower, "can no longer be restored");
    assert_is_dead(Running::start(&shell, &follow()), "can no longer be restored");

    shell.sh(".", "rm -r b");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.sh("b", "rm orders/1");
    assert_is_dead(Running::start(&shell, &follow()), "lost the witnesses of block 1");
}

#[test]
fn a_strangers_file_may_come_and_go_in_a_followed_backup() {
    let shell = Shell::with_cluster("--voters 1");
    drop(Running::following(&shell));
    shell.write("b/notes.txt", "an operator's");
    let mut follower = Running::following(&shell);
    shell.sh(".", &format!("rm b/notes.txt && kill {}", follower.0.id()));
    let (is_fine, said) = follower.end();
    assert!(is_fine && said.contains("has all that was acknowledged"), "{said}");
}

fn with_its_only_voter_replaced(is_paused: bool) -> (Running, Shell) {
    let shell = Shell::with_cluster("--voters 1");
    shell.write("c/first.toml", shell.read("c/client.toml"));
    let config = if is_paused { CLUSTER } else { "--cluster c/first.toml" };
    let follower = Running::start(&shell, &format!("backup {config} --to b --follow")).current();
    let signal =
        |name| is_paused.then(|| shell.sh("", &format!("kill -{name} {}", follower.0.id())));
    shell.commit_blocks(CLUSTER, 1..=1);
    until_covered(&shell, "b", 1);
    signal("STOP");
    if is_paused {
        // The reply to its last request still brings it the first, and must not bring it all.
        (11..=14).for_each(|block| shell.commit_blocks(CLUSTER, block..=block));
    }
    shell.ok("cluster add --dir c --voter");
    // Far less than the usual life of a client's list.
    std::thread::sleep(Duration::from_secs(8));
    let status = status(&shell);
    let [old, new] = [0, 1].map(|at| status["servers"][at]["address"].to_string());
    shell.ok(&format!("admin remove 1 {CLUSTER}"));
    shell.kill("c/node-1/pid");
    shell.write("c/client.toml", shell.read("c/first.toml").replace(&old, &new));
    signal("CONT");
    shell.commit_blocks(CLUSTER, 2..=2);
    (follower, shell)
}

#[test]
fn it_follows_a_quick_replacement_of_all_voters() {
    let (_follower, shell) = with_its_only_voter_replaced(false);
    until_covered(&shell, "b", 2);
}

#[test]
fn it_reads_its_config_again_if_all_were_replaced_during_a_pause() {
    let (mut follower, _shell) = with_its_only_voter_replaced(true);
    let (is_fine, said) = follower.end();
    // A new voter's log begins at its copy of the state.
    assert!(!is_fine && said.contains("server 2: its log no longer has"), "{said}");
}
