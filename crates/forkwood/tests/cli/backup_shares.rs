//! Several writers make one backup, which is restored onto any layout if it has every share.

use crate::followed_backup::{NEW, Running, kill_at_random, until_covered};
use crate::restoring_holders::{found_and_serve, init, mv, restore};
use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually};

fn writer(to: &str, share: usize, shares: usize) -> String {
    format!("backup {CLUSTER} --to {to} --share {share}/{shares}")
}

fn back_up(shell: &Shell, to: &str, shares: usize) {
    let start = |share| Running::start(shell, &writer(to, share, shares));
    for mut writer in Vec::from_iter((1..=shares).map(start)) {
        let (is_fine, said) = writer.end();
        assert!(is_fine && said.contains("is complete"), "{said}");
    }
}

/// Runs `work` while blocks come, from that number on. Returns the last.
fn under_load(shell: &Shell, first: u64, work: impl FnOnce() + Send) -> u64 {
    std::thread::scope(|scope| {
        let work = scope.spawn(work);
        let rounds = (first..4000).step_by(2).take_while(|_| !work.is_finished());
        rounds.inspect(|&n| shell.commit_blocks(CLUSTER, n..=n + 1)).last().map_or(first, |n| n + 2)
            - 1
    })
}

#[test]
fn killed_writers_on_their_own_disks_make_a_backup_that_is_followed_and_restored_onto_holders() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 120000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let line = |share| writer(&format!("disk-{share}/b"), share, 3);
    let tip = under_load(&shell, 9, || {
        let write = |share| {
            let manifest = shell.path(format!("disk-{share}/b/share-{share}-of-3/share.json"));
            (0..3).for_each(|_| kill_at_random(&shell, &line(share), 1500));
            let was_final = std::fs::read_to_string(manifest).is_ok_and(|it| it.contains("true"));
            let (is_fine, said) = Running::start(&shell, &line(share)).end();
            assert!(is_fine || was_final && said.contains("not empty"), "{said}");
        };
        std::thread::scope(|scope| (1..=3).for_each(|share| _ = scope.spawn(move || write(share))));
    });
    let _follower = Running::start(&shell, &format!("{} --follow", line(1)));
    let block = tip + 10;
    shell.commit_blocks(CLUSTER, tip + 1..=block);
    let expected = answers(&shell, CLUSTER);
    shell.commit_blocks(CLUSTER, block + 1..=block + 2);
    until_covered(&shell, "disk-1/b/share-1-of-3", block + 2);

    let all = format!("disk-1/b disk-2/b disk-3/b --block {block}");
    shell.ok(&format!("restore --from {all} --data whole"));
    shell.ok("verify --data whole");
    assert_eq!(answers(&shell, "--data whole"), expected);

    // Those that name the first voter's data too need not work the blocks out again.
    init(&shell, "new", 3, 2, "--copies 1 --extent-level 14");
    for id in 1..=5 {
        let from = if id % 2 == 0 { format!("new/node-1/data {all}") } else { all.clone() };
        shell.ok(&restore(&from, "new", id));
        assert!(!shell.path(format!("new/node-{id}/data/base/part-1")).exists());
    }
    let _servers = found_and_serve(&shell, "new", 1..=5);
    assert_eq!(answers(&shell, NEW), expected);
    shell.commit_blocks(NEW, 5000..=5020);
    let status = || shell.json(&format!("status {NEW} --json"));
    let is_ready = |id: usize| status()["servers"][id]["ready"] == true;
    eventually("no founder is refused", || (0..3).all(is_ready));
}

#[test]
fn a_whole_base_is_shared_out_though_a_writer_comes_late_and_blocks_leave_the_window() {
    let shell = Shell::with_cluster("--voters 1 --leaves 60000 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=5);
    let mut early = [1, 2].map(|share| Running::start(&shell, &writer("b", share, 3)));
    let manifest = || std::fs::read_to_string(shell.path("b/share-2-of-3/share.json"));
    eventually("share 2 is written", || manifest().is_ok_and(|it| it.contains("round")));
    shell.commit_blocks(CLUSTER, 6..=20);
    assert!(early.iter_mut().all(|writer| writer.0.try_wait().unwrap().is_none()));
    shell.fails("restore --from b --data d", &["share-1-of-3"]);
    shell.fails(&writer("elsewhere/b", 2, 3), &["another command is writing share 2 of 3"]);

    let mut late = Running::start(&shell, &writer("b", 3, 3));
    let tip = under_load(&shell, 21, || {
        early.iter_mut().chain([&mut late]).map(Running::end).for_each(|it| assert!(it.0, "{it:?}"))
    });
    assert!(shell.ok("verify --data b").contains("3 share(s)"));
    let _follower = Running::start(&shell, &format!("backup {CLUSTER} --to b --follow"));
    until_covered(&shell, "b", tip);
    shell.ok("restore --from b --data d");
    shell.ok("verify --data d");
    assert_eq!(answers(&shell, "--data d"), answers(&shell, CLUSTER));
}

#[test]
fn a_missing_foreign_or_damaged_share_is_refused_and_named() {
    let shell = Shell::with_cluster("--voters 1 --leaves 60000");
    shell.commit_blocks(CLUSTER, 1..=2);
    back_up(&shell, "b", 3);
    back_up(&shell, "other", 3);
    (1..=3).for_each(|share| shell.fails(&writer("b", share, 3), &["not empty"]));
    shell.fails(&writer("b", 1, 2), &["not empty", "-of-3"]);
    shell.fails(&writer("c", 1, 2), &["not empty"]);
    shell.fails(&format!("backup {CLUSTER} --to b"), &["not empty"]);

    init(&shell, "new", 1, 1, "--copies 1");
    let refused = |name: &str, harm: &str, words: &[&str]| {
        forkwood_cluster::local::copy_tree(&shell.path("b"), &shell.path(name)).unwrap();
        shell.sh(name, harm);
        shell.fails(&format!("verify --data {name}"), words);
        shell.fails(&format!("restore --from {name} --data d"), words);
        shell.fails(&restore(name, "new", 2), words);
        assert!(!shell.path("d").exists());
    };
    refused("two", "rm -r share-2-of-3", &["lacks share 2 of 3"]);
    refused("one", "rm -r share-1-of-3 share-3-of-3", &["lacks share 1, 3 of 3"]);
    refused("mixed", "rm -r share-3-of-3; cp -r ../other/share-3-of-3 .", &["different backups"]);
    refused("nameless", "rm share-3-of-3/share.json", &["share-3-of-3"]);
    refused("bare", "rm -r share-3-of-3/extents/extent-0-2", &["extent-0-2"]);
    let leaves = "share-2-of-3/extents/extent-0-1/0.leaves";
    refused(
        "flipped",
        &format!("printf 'xy' | dd of={leaves} bs=1 seek=900 conv=notrunc status=none"),
        &["stripe 1 of tree 0"],
    );
    for id in 1..=2 {
        shell.fails(&restore("two", "new", id), &["lacks share 2 of 3"]);
        shell.fails(&restore("bare", "new", id), &["extent-0-2"]);
        shell.fails(&restore("b/share-1-of-3", "new", id), &["lacks share 2, 3 of 3"]);
    }
    assert!(shell.ok("restore --from b --block 2 --data d").contains("up to block 2 "));
    shell.fails("run --data other", &["is a backup in shares"]);
    mv(&shell, "other", "new/node-1/data");
    shell.fails("found --config new/node-1/server.toml", &["is a backup in shares"]);
    mv(&shell, "new/node-1/data", "other");
    mv(&shell, "b/share-1-of-3", "new/node-1/data");
    shell.fails("found --config new/node-1/server.toml", &["forkwood restore"]);
}

#[test]
fn a_restored_voter_that_kept_no_layers_may_be_named_beside_its_backup() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 500 --history-blocks 2");
    let _follower = Running::start(&shell, &format!("{} --follow", writer("b", 1, 2)));
    shell.ok(&writer("b", 2, 2));
    shell.commit_blocks(CLUSTER, 1..=1);
    until_covered(&shell, "b/share-1-of-2", 1);
    // Their layers would be larger than the state.
    shell.commit_blocks(CLUSTER, 2..=60);
    until_covered(&shell, "b/share-1-of-2", 60);

    init(&shell, "new", 1, 1, "--copies 1");
    shell.ok(&restore("b --block 60", "new", 1));
    shell.ok(&restore("new/node-1/data b --block 60", "new", 2));
    let _servers = found_and_serve(&shell, "new", 1..=2);
    assert_eq!(answers(&shell, NEW), answers(&shell, CLUSTER));
}

#[test]
#[should_panic(expected = "its holder has folded past this server")]
fn shares_of_different_blocks_are_exported() {
    let shell = Shell::with_cluster("--voters 1 --leaves 500 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=5);
    let mut early = [1, 2].map(|share| Running::start(&shell, &writer("b", share, 3)));
    let manifest = || std::fs::read_to_string(shell.path("b/share-2-of-3/share.json"));
    eventually("share 2 is written", || manifest().is_ok_and(|it| it.contains("round")));
    shell.commit_blocks(CLUSTER, 6..=20);
    shell.ok(&writer("b", 3, 3));
    early.iter_mut().map(Running::end).for_each(|it| assert!(it.0, "{it:?}"));
    shell.ok("verify --data b");
    shell.ok(&format!("export {CLUSTER} --to live"));
    shell.ok("export --data b --to leaves");
    shell.sh("", "diff -r live leaves");
}
