//! `verify` finds a flipped bit in each small file of each kind of directory.

use crate::followed_backup::{Running, until_covered};
use crate::mirror;
use crate::support::{CLUSTER, Shell, eventually};
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

const SMALL_BYTES: u64 = 300;

fn small_files(dir: &Path) -> Vec<PathBuf> {
    let all = WalkDir::new(dir).follow_links(true).into_iter().map(Result::unwrap);
    let is_small = |it: &walkdir::DirEntry| {
        it.file_type().is_file() && (1..=SMALL_BYTES).contains(&it.metadata().unwrap().len())
    };
    let has_unused_bytes = |file: &PathBuf| {
        file.extension().is_some_and(|it| it == "nodes") && !file.parent().unwrap().ends_with("top")
    };
    // A server that was killed may have left one, which nothing reads.
    let is_a_draft = |file: &PathBuf| file.extension().is_some_and(|it| it == "tmp");
    let small = all.filter(is_small).map(|it| it.into_path());
    small.filter(|it| !has_unused_bytes(it) && !is_a_draft(it)).collect()
}

/// The files must include those `named`.
#[track_caller]
fn assert_flips_are_found(shell: &Shell, dir: &str, more: &[PathBuf], named: &[&str]) {
    let (verify, mut passed) = (format!("verify --data {dir}"), Vec::new());
    let files = [&small_files(&shell.path(dir)), more].concat();
    assert!(named.iter().all(|name| files.iter().any(|it| it.ends_with(name))), "{files:?}");
    shell.ok(&verify);
    for file in files {
        let sound = std::fs::read(&file).unwrap();
        for at in (0..8).map(|place| (sound.len() - 1) * place / 7) {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            std::fs::write(&file, flipped).unwrap();
            passed.extend(shell.output(&verify, b"").status.success().then(|| (file.clone(), at)));
        }
        std::fs::write(&file, sound).unwrap();
    }
    assert_eq!(passed, []);
}

#[test]
fn in_a_voter_an_archive_and_a_mirror() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    let dir = mirror::set_up(&shell);
    let mut mirror = shell.serve(&dir);
    mirror::until_ready(&shell);
    shell.commit_blocks(CLUSTER, 1..=5);
    eventually("it has a receipt", || shell.path(&dir).join("data/receipts").exists());
    mirror.kill().and_then(|()| mirror.wait()).unwrap();
    shell.ok("cluster down --dir c");
    let voters_file = [shell.voters_file("c/node-1")];
    assert_flips_are_found(&shell, "c/node-1/data", &voters_file, &["receipt-key", "recorded"]);
    assert_flips_are_found(&shell, "c/node-2/data", &[], &["manifest"]);
    assert_flips_are_found(&shell, &format!("{dir}/data"), &[], &["receipts"]);
}

#[test]
fn in_a_spread_cluster_and_its_shares() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1 --leaves 25000");
    shell.ok(&format!("backup {CLUSTER} --to b --share 1/1"));
    shell.ok("cluster down --dir c");
    assert_flips_are_found(&shell, "c/node-1/data", &[], &["top/0.nodes"]);
    assert_flips_are_found(&shell, "c/node-2/data", &[], &["manifest"]);
    assert_flips_are_found(&shell, "b", &[], &["share.json"]);
    assert_flips_are_found(&shell, "b/share-1-of-1", &[], &["share.json"]);
}

#[test]
fn in_a_whole_backup_that_has_layers_from_before_its_window() {
    let shell =
        Shell::with_cluster("--voters 1 --holders 1 --copies 1 --leaves 25000 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("cluster down --dir c");
    assert_flips_are_found(&shell, "b", &[], &["top/0.nodes", "top/1.nodes"]);
}

#[test]
fn an_idle_voter_mends_its_own() {
    let shell = Shell::with_cluster("--voters 1");
    let raft = shell.path("c/node-1/data/raft");
    let files = [raft.join("recorded"), raft.join("receipt-key"), shell.voters_file("c/node-1")];
    // After the last write that its start leads to.
    std::thread::sleep(std::time::Duration::from_secs(11));
    let flipped = files.clone().map(|file| {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[0] ^= 1;
        std::fs::write(file, &bytes).unwrap();
        bytes
    });
    let is_mended = |(file, flipped)| std::fs::read(file).unwrap() != flipped;
    eventually("they are mended", || files.iter().zip(flipped.clone()).all(is_mended));
    shell.kill("c/node-1/pid");
    shell.ok("verify --data c/node-1/data");
}

#[test]
fn in_a_followed_backup() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=4);
    let follower = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 5..=5);
    until_covered(&shell, "b", 5);
    drop(follower);
    let list = [shell.path("b/followed-files.json")];
    assert_flips_are_found(&shell, "b", &list, &["followed", "backup-inventory.json"]);
}

/// See journal/bugs/verify-passes-flips-in-small-files.md.
#[test]
#[should_panic = "flips have passed"]
fn in_the_bytes_of_a_part_that_no_record_uses() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let nodes = shell.path("c/node-1/data/base/part-1/0.nodes");
    // The sibling of the first node of level 5 is past the tree's end.
    let mut bytes = std::fs::read(&nodes).unwrap();
    bytes.resize(bytes.len().max(72), 0);
    bytes[71] ^= 1;
    std::fs::write(nodes, bytes).unwrap();
    assert!(
        !shell.output("verify --data c/node-1/data", b"").status.success(),
        "flips have passed"
    );
}
