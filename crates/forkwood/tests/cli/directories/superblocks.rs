//! Each volume says whose it is, in two slots of which either will do.

use super::{archives, assert_does_not_start, files, stop};
use crate::support::{CLUSTER, Shell, eventually};
use forkwood_store::superblock::{History, Place, Superblock};
use forkwood_store::{Claim, Options, Store};
use serde_json::{Value, json};
use std::{fs, os::unix::fs::MetadataExt};

const DATA: &str = "c/node-2/data";
const PLACES: [&str; 4] = [".", "base", "layers", "archive"];

fn with_an_archive(history_blocks: u64) -> Shell {
    Shell::with_cluster(&format!("--voters 1 --archives 1 --history-blocks {history_blocks}"))
}

fn flip(shell: &Shell, place: &str, slot: u8) {
    let path = shell.path(format!("{DATA}/{place}/superblock-{slot}"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[14] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn error_at(shell: &Shell, block: u64) -> Value {
    shell.script(CLUSTER, &[json!({"op": "roots", "block": block})])[0]["error"].take()
}

#[test]
fn damaged_slots_are_written_again_unless_nothing_is_left_of_either() {
    let (shell, verify) = (with_an_archive(2), format!("verify --data {DATA}"));
    shell.commit_blocks(CLUSTER, 1..=6);
    stop(&shell);
    let wipe =
        |place: &str, slot: u8| shell.write(&format!("{DATA}/{place}/superblock-{slot}"), "");
    for wiped in [0, 1] {
        for place in PLACES {
            wipe(place, wiped);
            flip(&shell, place, 1 - wiped);
        }
        shell.fails(&verify, &["superblock"]);
        shell.ok("cluster up --dir c");
        stop(&shell);
        shell.ok(&verify);
    }
    for place in PLACES {
        [0, 1].into_iter().for_each(|slot| wipe(place, slot));
        assert_does_not_start(&shell, "c/node-2", "forkwood adopt --volumes");
        shell.ok(&format!("adopt --volumes --data {DATA}"));
        shell.ok("cluster up --dir c");
        assert_eq!(error_at(&shell, 1), Value::Null);
        stop(&shell);
        shell.ok(&verify);
    }
}

#[test]
fn a_stale_slot_never_counts() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=1);
    let (data, slot) = (shell.path("data"), |slot| shell.path(format!("data/superblock-{slot}")));
    let stale = fs::read(slot(0)).unwrap();
    let open =
        || drop(Store::open(&data, Options { archive: true, ..Options::default() }).unwrap());
    open();
    let newer = fs::read(slot(0)).unwrap();
    for at in [0, 1] {
        fs::write(slot(at), &stale).unwrap();
        assert_eq!(Superblock::of_directory(&data).unwrap().history, History::Kept);
        // A crash leaves the second behind, and never the first.
        assert_eq!(shell.output("verify --data data", b"").status.success(), at == 1);
        open();
        assert!([0, 1].iter().all(|at| fs::read(slot(*at)).unwrap() == newer));
    }
}

#[test]
fn the_owner_of_a_directory_makes_up_none_for_one_that_is_lost() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=1);
    let (data, mut options) = (shell.path("data"), Options { archive: true, ..Options::default() });
    let claim = options.claim(&data).unwrap();
    drop(Store::open(&data, options).unwrap());
    let places = [Place::Data, Place::Base, Place::Layers, Place::History];
    let ids = || places.map(|place| Superblock::of(&data, place).unwrap().map(|it| it.disk));
    let before = ids();
    shell.sh("data", "rm superblock-? */superblock-?");
    for place in places {
        Superblock::update(&claim.disk, (&data, place), |_| ()).unwrap();
    }
    drop(claim);
    assert_eq!(ids(), before);

    shell.sh("data", "rm archive/superblock-?");
    let claim = Claim::new(&data, &Options::default().disk).unwrap();
    Superblock::update(&claim.disk, (&data, Place::History), |_| ()).unwrap_err();
}

#[test]
fn a_history_that_has_lost_both_slots_is_not_taken_for_one_that_never_had_any() {
    let shell = with_an_archive(2);
    shell.commit_blocks(CLUSTER, 1..=6);
    stop(&shell);
    shell.sh(DATA, "rm archive/superblock-?");
    shell.fails(&format!("verify --data {DATA}"), &["adopt --volumes"]);
    assert_does_not_start(&shell, "c/node-2", "adopt --volumes");
    shell.ok(&format!("adopt --volumes --data {DATA}"));
    shell.ok("cluster up --dir c");
    assert_eq!(error_at(&shell, 1), Value::Null);
}

/// A directory in its place can be neither read nor replaced, like a file whose inode is damaged.
#[test]
fn a_slot_that_cannot_be_mended_stops_no_change() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=1);
    shell.sh("data", "rm superblock-0 && mkdir superblock-0");
    let data = shell.path("data");
    drop(Store::open(&data, Options { archive: true, ..Options::default() }).unwrap());
    assert_eq!(Superblock::of_directory(&data).unwrap().history, History::Kept);
    shell.fails("verify --data data", &["superblock-0"]);
}

#[test]
fn a_holder_writes_its_own_again_too_and_replaces_its_marker() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    stop(&shell);
    let own = || Superblock::of_directory(&shell.path(DATA)).unwrap().server.unwrap();
    let (server, verify) = (own(), format!("verify --data {DATA}"));
    flip(&shell, ".", 0);
    shell.fails(&verify, &["superblock"]);
    for step in ["true".into(), format!("rm superblock-? && touch server-of-{server}")] {
        shell.sh(DATA, &step);
        shell.ok("cluster up --dir c");
        stop(&shell);
        shell.ok(&verify);
        shell.sh(DATA, "test \"$(echo *)\" = 'extents superblock-0 superblock-1'");
        assert_eq!(own(), server);
    }
}

#[test]
fn a_servers_base_and_layers_do_not_pass_for_each_other() {
    let shell = with_an_archive(2);
    stop(&shell);
    shell.sh(DATA, "mv base aside && mv layers base && mv aside layers");
    assert_does_not_start(&shell, "c/node-2", "Mount its own volume");
}

#[test]
fn nor_does_another_stores_base_pass_for_a_new_history() {
    let shell = with_an_archive(2);
    stop(&shell);
    shell.commit_blocks("--data other", 1..=1);
    shell.sh("c/node-2", "rm -r data history-of-* && mkdir data");
    shell.sh(DATA, "ln -s ../../../other/base archive");
    let before = files(&shell, "other");
    assert_does_not_start(&shell, "c/node-2", "archive is the base/ of a store");
    shell.fails("run --data other/base", &["is the base/ of a store"]);
    assert!(files(&shell, "other") == before);
}

#[test]
fn neither_commits_nor_a_restart_write_one() {
    let shell = with_an_archive(2);
    shell.commit_blocks(CLUSTER, 1..=6);
    stop(&shell);
    let written_at = || {
        ["c/node-1/data", DATA].map(|data| {
            [".", "base", "layers"].map(|place| {
                let slot = shell.path(format!("{data}/{place}/superblock-0")).metadata().unwrap();
                (slot.ino(), slot.modified().unwrap())
            })
        })
    };
    let before = written_at();
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 7..=14);
    eventually("it has folded", || archives(&shell, "folded") == 13);
    assert_eq!(written_at(), before);
}

/// The voter is killed before the archive can log what it has written.
#[test]
fn an_empty_disk_does_not_vouch_for_a_history_that_lacks_its_last_second() {
    let shell = with_an_archive(16);
    shell.commit_blocks(CLUSTER, 1..=12);
    eventually("it has the blocks", || archives(&shell, "tip") == 12);
    shell.sh("c/node-2", "mkdir old new && cp -a history-of-* old");
    let written =
        || shell.path(DATA).join("archive/0/layers.0").metadata().map_or(0, |it| it.len());
    let before = written();
    shell.ok(&format!("admin history 2 --yes {CLUSTER}"));
    eventually("it has begun to archive them", || written() > before);
    shell.kill("c/node-1/pid");
    stop(&shell);

    shell.sh("c/node-2", "mv data history-of-* new && mv old/* .");
    let voter = shell.serve("c/node-1");
    let status = || shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
    eventually("it has folded", || String::from_utf8_lossy(&status()).contains("\"folded\":11"));
    drop(crate::followed_backup::Running(voter));
    shell.ok("cluster up --dir c");
    assert_eq!(error_at(&shell, 1), "unavailable");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["blocks 1 to 10"]);

    stop(&shell);
    shell.sh("c/node-2", "rm -r data history-of-* && mv new/* .");
    shell.ok("cluster up --dir c");
    assert_eq!(error_at(&shell, 1), Value::Null);
}

/// As above, but the copy is of the data directory too, and so speaks as the disk itself did.
#[test]
fn nor_does_a_snapshot_of_both_disks() {
    let shell = with_an_archive(16);
    shell.ok(&format!("admin set log_keep_bytes=1 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=2);
    eventually("it has the blocks", || archives(&shell, "tip") == 2);
    stop(&shell);
    shell.sh("c/node-2", "mkdir old new && cp -a data history-of-* old");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 3..=12);
    eventually("it has the blocks", || archives(&shell, "tip") == 12);
    let written =
        || shell.path(DATA).join("archive/0/layers.0").metadata().map_or(0, |it| it.len());
    let before = written();
    shell.ok(&format!("admin history 2 --yes {CLUSTER}"));
    eventually("it has begun to archive them", || written() > before);
    shell.kill("c/node-1/pid");
    stop(&shell);

    shell.sh("c/node-2", "mv data history-of-* new && mv old/* .");
    let voter = crate::followed_backup::Running(shell.serve("c/node-1"));
    shell.commit_blocks(CLUSTER, 13..=20);
    until_the_log_is_purged(&shell, 19);
    drop(voter);
    shell.ok("cluster up --dir c");
    assert_eq!(error_at(&shell, 2), Value::Null);
    assert_eq!(error_at(&shell, 5), "unavailable");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["blocks 3 to "]);
}

fn until_the_log_is_purged(shell: &Shell, folded: u64) {
    crate::last_copies::until_status(shell, 1, "folded", json!(folded));
    let voter = || shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
    eventually("the log is purged", || {
        let status: Value = serde_json::from_slice(&voter()).unwrap();
        status["servers"][0]["counters"]["log_bytes"] == 0
    });
}

#[test]
fn a_gap_is_believed_of_the_disk_that_has_skipped_it_or_of_the_operator() {
    let save_window = "mkdir -p layers/window && cp -R layers/window archive/ \
        && mv layers/[0-9]* archive/window/";
    let empty = "ls | grep -vx archive | xargs rm -r";
    // With no block, it has no layer to show where its store ended.
    for (blocks, step, needs_word) in
        [(0, "true", false), (6, &*format!("{save_window} && {empty}"), false), (6, empty, true)]
    {
        let shell = with_an_archive(2);
        shell.ok(&format!("admin set log_keep_bytes=1 {CLUSTER}"));
        shell.commit_blocks(CLUSTER, 1..=blocks);
        eventually("it has the blocks", || archives(&shell, "tip") == blocks);
        shell.kill("c/node-2/pid");
        shell.sh(DATA, step);
        shell.commit_blocks(CLUSTER, blocks + 1..=16);
        until_the_log_is_purged(&shell, 15);
        shell.ok("cluster up --dir c");
        if needs_word {
            assert_eq!(error_at(&shell, 10), "unavailable");
            shell.kill("c/node-2/pid");
            shell.ok(&format!("adopt --gaps --data {DATA}"));
            shell.ok("cluster up --dir c");
        }
        assert_eq!(error_at(&shell, 10), "block_pruned", "{step}");
        shell.ok(&format!("backup {CLUSTER} --to b"));
    }
}
