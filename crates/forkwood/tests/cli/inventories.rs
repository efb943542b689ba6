//! A removal, a backup and a restore go by what each server has of the old blocks and their witnesses.

use crate::last_copies::{until_archived, until_status};
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use crate::witnesses::witnessed_blocks;
use forkwood_store::superblock::{Place, Superblock};
use serde_json::json;
use std::fs;

/// Only the archives, from server 2 on, have the blocks before 7.
pub fn with_archives(archives: u64) -> Shell {
    let shell =
        Shell::with_cluster(&format!("--voters 1 --archives {archives} --history-blocks 2"));
    shell.commit_blocks(CLUSTER, 1..=8);
    (1..=1 + archives).for_each(|id| until_status(&shell, id, "folded", json!(7)));
    shell
}

fn flip_last_bit(shell: &Shell, file: &str) {
    let mut bytes = fs::read(shell.path(file)).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(shell.path("flipped"), bytes).unwrap();
    fs::rename(shell.path("flipped"), shell.path(file)).unwrap();
}

fn until_status_says(shell: &Shell, words: &str) {
    let status = || shell.output(&format!("status {CLUSTER}"), b"").stdout;
    eventually(words, || String::from_utf8_lossy(&status()).contains(words));
}

fn remove_once_it_may_go(shell: &Shell, id: u64) {
    let remove = format!("admin remove {id} {CLUSTER}");
    eventually("it may go", || shell.output(&remove, b"").status.success());
}

#[test]
fn an_emptied_archive_is_not_believed_for_having_copied_its_first_block() {
    let shell = with_archives(2);
    shell.kill("c/node-3/pid");
    shell.commit_blocks(CLUSTER, 9..=16);
    [1, 2].into_iter().for_each(|id| until_status(&shell, id, "folded", json!(15)));
    shell.kill("c/node-2/pid");
    shell.sh("c", "cp -rL node-2/data/archive ../volume; cp -rL node-3/data/archive ../short");
    shell.sh("c", "rm -r node-[23]/history-of-*");
    shell.sh("c", "rm -r node-[23]/data*; mkdir node-3/data; mv ../short node-3/data/archive");
    shell.ok("adopt --gaps --data c/node-3/data");
    shell.ok("cluster up --dir c");
    let with_gap = json!([{"first": 0, "last": 7}, {"first": 15, "last": 16}]);
    until_status(&shell, 2, "archived", with_gap);
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["not mounted", "block 8"]);
    shell.fails(&format!("backup {CLUSTER} --to b"), &["blocks 8 to 14"]);
    // The other has never had those blocks.
    remove_once_it_may_go(&shell, 3);
}

#[test]
fn an_archive_with_a_damaged_block_is_not_counted_on() {
    let shell = with_archives(2);
    ["c/node-2/pid", "c/node-3/pid"].into_iter().for_each(|pid| shell.kill(pid));
    shell.sh("c/node-3/data/archive/0", "dd if=/dev/zero of=layers.0 bs=64 count=1 conv=notrunc");
    let mut staying = shell.serve("c/node-3");
    until_status_says(&shell, "no peer has it");
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["old blocks", "--drop-history"]);
    staying.kill().and_then(|()| staying.wait()).unwrap();
}

#[test]
fn a_history_that_comes_back_goes_only_once_its_witnesses_are_copied() {
    let shell = with_archives(1);
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "mkdir volume; mv data history-of-* volume");
    shell.ok("cluster up --dir c");
    shell.ok("cluster add --dir c --archive");
    eventually("it has asked", || shell.read("c/node-3/log").contains("has the order"));
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "rm -r data history-of-*; mv volume/* .");
    shell.ok("cluster up --dir c");
    until_archived(&shell, 3, 8);
    remove_once_it_may_go(&shell, 2);
    shell.ok("cluster down --dir c");
    assert_eq!(witnessed_blocks(&shell, "c/node-3/data"), Vec::from_iter(1..=8));
}

#[test]
fn a_silent_server_keeps_no_archive_from_going_and_the_status_names_a_lost_witness() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=4);
    [1, 2].into_iter().for_each(|id| until_status(&shell, id, "folded", json!(3)));
    shell.ok("cluster add --dir c --archive");
    shell.commit_blocks(CLUSTER, 5..=10);
    until_status(&shell, 1, "folded", json!(9));
    until_status(&shell, 3, "folded", json!(9));
    shell.kill("c/node-2/pid");
    flip_last_bit(&shell, "c/node-3/data/archive/orders/6");
    until_status_says(&shell, "lacks the witnesses of block 6,");

    shell.ok(&format!("issue server {} --archive --dir c", free_addresses::<1>()[0]));
    let mut new = shell.serve("c/node-4");
    remove_once_it_may_go(&shell, 3);
    shell.ok(&format!("witness get {CLUSTER} --block 5 --to w"));
    new.kill().and_then(|()| new.wait()).unwrap();
}

#[test]
fn a_backup_lacks_a_silent_archives_history_only_if_it_is_told_to() {
    let shell = with_archives(1);
    shell.kill("c/node-2/pid");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["blocks 0 to 6", "--allow-missing-history"]);
    for (to, choice) in
        [("b", "--allow-missing-history"), ("d", "--server 1"), ("e", "--share 1/1")]
    {
        let said = shell.ok(&format!("backup {CLUSTER} --to {to} {choice}"));
        assert!(said.contains("It leaves out the archives' blocks 0 to 6."), "{said}");
    }
}

#[test]
fn a_backup_takes_the_witnesses_that_its_donor_lacks_from_the_others() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=6);
    until_status(&shell, 2, "tip", json!(6));
    // The server cannot put them back.
    shell.sh("c/node-1/data/orders", "mkdir -p 2.tmp/x 3.tmp/x 4.tmp/x && rm [2-4]");
    shell.ok(&format!("backup {CLUSTER} --to b --server 1"));
    assert_eq!(witnessed_blocks(&shell, "b"), Vec::from_iter(1..=6));

    shell.kill("c/node-2/pid");
    let backup = format!("backup {CLUSTER} --to later --server 1");
    shell.fails(&backup, &["blocks 2 to 4", "server 2", "the same command resumes it"]);
    shell.fails("verify --data later", &[]);
    shell.ok("cluster up --dir c");
    shell.ok(&backup);
    assert_eq!(witnessed_blocks(&shell, "later"), Vec::from_iter(1..=6));
}

#[test]
fn a_damaged_witness_fails_a_backup_and_a_restore_unless_another_source_has_it() {
    let shell = with_archives(1);
    shell.ok(&format!("backup {CLUSTER} --to sound"));
    flip_last_bit(&shell, "c/node-2/data/archive/orders/5");
    let (backup, allowed) = (format!("backup {CLUSTER} --to short"), "--allow-missing-witnesses");
    shell.sh(".", "cp -r sound flawed");
    flip_last_bit(&shell, "flawed/archive/orders/5");
    for (command, made) in [("restore --from flawed --data d", "d"), (&backup, "short")] {
        shell.fails(command, &["block 5", allowed]);
        assert!(shell.ok(&format!("{command} {allowed}")).contains("no witness of block 5."));
        assert_eq!(witnessed_blocks(&shell, made), [1, 2, 3, 4, 6, 7, 8]);
    }
    assert!(!shell.ok("restore --from flawed sound --data whole").contains("no witness"));
    assert_eq!(witnessed_blocks(&shell, "whole"), Vec::from_iter(1..=8));

    shell.ok(&format!("init --dir new --voters {}", free_addresses::<1>()[0]));
    let said = shell.ok("restore --from flawed --config new/node-1/server.toml");
    assert!(said.contains("It leaves out the archives' blocks 0 to 6."), "{said}");
}

#[test]
fn a_restore_passes_over_no_history_that_does_not_open() {
    let shell = with_archives(1);
    shell.kill("c/node-2/pid");
    shell.move_history_in("c/node-2");
    shell.sh("c/node-2", "mv data ../../old; rm ../../old/archive/0/base/top/manifest");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 9..=108);
    until_status(&shell, 2, "folded", json!(107));
    shell.ok("cluster down --dir c");
    // Its next start has begun another span.
    assert_eq!(witnessed_blocks(&shell, "old"), [8]);
    shell.fails("restore --from old c/node-2/data --data d", &["blocks 0 to 6"]);
}

#[test]
fn a_dead_archive_goes_once_another_has_what_the_log_remembers() {
    let shell = with_archives(0);
    (0..2).for_each(|_| _ = shell.ok("cluster add --dir c --archive"));
    shell.commit_blocks(CLUSTER, 9..=12);
    shell.kill("c/node-2/pid");
    until_status(&shell, 3, "folded", json!(11));
    eventually("it has all", || shell.path("c/node-3/data/archive/orders/8").exists());
    remove_once_it_may_go(&shell, 2);
}

#[test]
fn a_backup_that_was_begun_without_the_archive_is_resumed_with_it() {
    let shell = with_archives(1);
    shell.kill("c/node-2/pid");
    shell.sh("c/node-1/data", "rm orders/8");
    shell.fails(&format!("backup {CLUSTER} --to b --allow-missing-history"), &["not complete"]);
    shell.ok("cluster up --dir c");
    assert!(shell.ok(&format!("backup {CLUSTER} --to b")).contains("its history from block 0"));
}

#[test]
fn a_server_fetches_the_windows_witnesses_and_the_last_that_has_them_stays_until_then() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    until_status(&shell, 2, "tip", json!(3));
    shell.ok("cluster down --dir c");
    // Nothing can be written in the place of this one.
    shell.sh("c/node-1/data/orders", "rm 1 2 && mkdir -p 2.tmp/in-the-way");
    shell.ok("cluster up --dir c");
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["the witnesses of block"]);
    shell.sh("c/node-1/data/orders", "rm -r 2.tmp");
    remove_once_it_may_go(&shell, 2);
    shell.ok("cluster down --dir c");
    assert_eq!(witnessed_blocks(&shell, "c/node-1/data"), [1, 2, 3]);
}

/// Its archive has blocks 0 to 7, and 15 to 16.
fn with_two_spans() -> Shell {
    let shell = with_archives(1);
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "mv data/archive . && rm -r data && mkdir data && mv archive data/");
    shell.ok("adopt --gaps --data c/node-2/data");
    shell.commit_blocks(CLUSTER, 9..=16);
    until_status(&shell, 1, "folded", json!(15));
    shell.ok("cluster up --dir c");
    shell
}

#[test]
fn an_archive_that_lacks_a_span_or_its_volume_says_so() {
    let shell = with_two_spans();
    shell.commit_blocks(CLUSTER, 17..=20);
    until_status(&shell, 2, "folded", json!(19));
    shell.ok("cluster down --dir c");
    shell.sh("c", "cp -a node-2 ../sound");
    shell.ok("verify --data sound/data");
    let said = shell.ok("restore --from c/node-1/data --data voters --allow-missing-history");
    assert!(said.contains("It leaves out the archives' blocks 0 to 7, 15 to 18."), "{said}");
    let error_at =
        |block| shell.script(CLUSTER, &[json!({"op": "roots", "block": block})])[0]["error"].take();
    let losses = [
        ("data/archive/0", 3, "blocks 0 to 7"),
        ("data/archive/15", 16, "blocks 15 to 18"),
        ("data history-of-*", 3, "blocks 0 to 7, 15 to 18"),
    ];
    for (lost, block, words) in losses {
        shell.sh(
            "",
            &format!("rm -r c/node-2 && cp -a sound c/node-2 && cd c/node-2 && rm -rf {lost}"),
        );
        shell.ok("cluster up --dir c");
        assert_eq!([error_at(block), error_at(10)], ["unavailable", "block_pruned"], "{lost}");
        shell.ok("cluster down --dir c");
        shell.fails("verify --data c/node-2/data", &[words]);
        let restore = "restore --from c/node-1/data c/node-2/data";
        shell.fails(&format!("{restore} --data d"), &[words, "--allow-missing-history"]);
        let said = shell.ok(&format!("{restore} --data d --allow-missing-history"));
        assert!(said.contains(&format!("It leaves out the archives' {words}.")), "{said}");
        assert!(!shell.ok(&format!("{restore} sound/data --data e")).contains("leaves out"));
        shell.sh("", "rm -r d e");
    }
}

/// To lose a span that continues another leaves the same.
#[test]
fn an_archive_whose_history_is_put_back_from_an_old_copy_says_so() {
    for keeps_its_store in [true, false] {
        let shell = with_archives(1);
        shell.ok("cluster down --dir c");
        shell.sh("c/node-2", "mkdir old new && cp -a history-of-* old");
        shell.ok("cluster up --dir c");
        shell.commit_blocks(CLUSTER, 9..=17);
        shell.script(CLUSTER, &[json!({"op": "rewind", "from": 17, "to": 16})]);
        [1, 2].into_iter().for_each(|id| until_status(&shell, id, "folded", json!(16)));
        shell.kill("c/node-2/pid");
        if !keeps_its_store {
            // By its start, at the latest, it has said how far it has got.
            shell.ok("cluster up --dir c");
            shell.kill("c/node-2/pid");
            shell.sh("c/node-2", "rm -r data");
        }
        shell.sh("c/node-2", "mv history-of-* new && mv old/* .");
        let error_at = |block| {
            shell.script(CLUSTER, &[json!({"op": "roots", "block": block})])[0]["error"].take()
        };
        let words = "blocks 8 to 15";
        if keeps_its_store {
            shell.fails("verify --data c/node-2/data", &[words]);
        }
        shell.ok("cluster up --dir c");
        assert_eq!([error_at(3), error_at(10)], [json!(null), json!("unavailable")]);
        shell.fails(&format!("backup {CLUSTER} --to b"), &[words]);
        shell.ok("cluster down --dir c");
        shell.fails("verify --data c/node-2/data", &[words]);
        shell.fails("restore --from c/node-1/data c/node-2/data --data d", &[words]);

        shell.sh("c/node-2", "rm -r history-of-* && mv new/* .");
        shell.ok("cluster up --dir c");
        assert_eq!(error_at(10), json!(null));
        shell.ok(&format!("backup {CLUSTER} --to whole"));
    }
}

#[test]
fn a_backup_that_has_lost_a_span_or_a_witness_is_not_verified() {
    let shell = with_two_spans();
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("verify --data b");
    let losses = [
        ("0", ["blocks 0 to 7"; 2]),
        ("[0-9]*", ["has had a history", "--from lacks blocks 0 to "]),
        ("orders/[12]", ["blocks 1 to 2"; 2]),
    ];
    for (lost, [of_verify, of_restore]) in losses {
        shell.sh("", &format!("rm -rf short && cp -r b short && rm -r short/archive/{lost}"));
        shell.fails("verify --data short", &[of_verify]);
        shell.fails("restore --from short --data d", &[of_restore]);
    }
    assert!(!shell.ok("restore --from short b --data d").contains("no witness"));
}

#[test]
fn nor_is_a_restored_archive_founded_that_has_lost_one() {
    let shell = with_two_spans();
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let [voter, archive] = free_addresses();
    shell.ok(&format!("init --dir new --voters {voter}"));
    shell.ok(&format!("issue server {archive} --archive --offline --dir new"));
    shell.sh("new", "cp node-1/genesis.toml node-2/");
    shell.ok("restore --from b --config new/node-2/server.toml");
    let found = "found --config new/node-2/server.toml";
    shell.sh("", "mv new/node-2/data/archive/0 span");
    shell.fails(found, &["has lost blocks 0 to 7"]);
    shell.sh("", "mv span new/node-2/data/archive/0");
    shell.ok(found);
    assert!(!shell.path("new/node-2/data/backup-inventory.json").exists());
}

#[test]
fn a_backup_leaves_out_only_the_damaged_part_of_a_history() {
    let shell = with_archives(1);
    let reads =
        [0, 3].map(|block| json!({"op": "path", "block": block, "tree": "notes", "index": 0}));
    let paths = shell.script(CLUSTER, &reads);
    shell.kill("c/node-2/pid");
    let span = "c/node-2/data/archive/0";
    let addresses = fs::read(shell.path(span).join("addresses.0")).unwrap();
    let block_4 = u64::from_le_bytes(*addresses[3 * 16..].first_chunk().unwrap());
    shell.sh(
        span,
        &format!("dd if=/dev/zero of=layers.0 bs=1 count=64 seek={block_4} conv=notrunc"),
    );
    shell.ok("cluster up --dir c");
    until_status_says(&shell, "no peer has it");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["not complete"]);
    let said = shell.ok(&format!("backup {CLUSTER} --to b --allow-missing-history"));
    assert!(said.contains("It leaves out the archives' blocks 4 to 6."), "{said}");
    shell.ok("verify --data b");
    shell.ok("restore --from b --data d");
    assert_eq!(shell.script("--data d", &reads), paths);
}

#[test]
fn an_archives_oldest_witnesses_are_missed() {
    let shell = with_archives(1);
    eventually("it has noted the first", || {
        let history = Superblock::of(&shell.path("c/node-2/data"), Place::History).unwrap();
        history.unwrap().first_order.is_some_and(|it| it.0 == 1)
    });
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2/data/archive/orders", "rm 1 2");
    shell.fails("verify --data c/node-2/data", &["witnesses of blocks 1 to 2"]);
    shell.ok("cluster up --dir c");
    until_status_says(&shell, "lacks the witnesses of blocks 1 to 2");
    shell.kill("c/node-2/pid");
    shell.ok("adopt --gaps --data c/node-2/data");
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn a_backup_in_shares_is_exported() {
    let shell = with_archives(0);
    shell.ok(&format!("export {CLUSTER} --to live"));
    std::thread::scope(|scope| {
        scope.spawn(|| shell.ok(&format!("backup {CLUSTER} --to b --share 1/2")));
        shell.ok(&format!("backup {CLUSTER} --to b --share 2/2"));
    });
    shell.ok("export --data b --to leaves");
    shell.sh("", "diff -r live leaves && rm -r b/*2*2");
    shell.fails("export --data b --to short", &["share"]);
}

#[test]
fn no_block_of_a_span_that_does_not_open_is_called_pruned() {
    let shell = with_archives(1);
    shell.ok("cluster down --dir c");
    flip_last_bit(&shell, "c/node-2/data/archive/0/base/top/manifest");
    shell.ok("cluster up --dir c");
    let read = json!({"op": "leaf", "block": 3, "tree": "notes", "index": 0});
    assert_eq!(shell.script(CLUSTER, &[read])[0]["error"], "unavailable");
}
